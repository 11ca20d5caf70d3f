{{- define "tombline.selector" -}}
app.kubernetes.io/name: tombline
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* The name of the headless Service, and the suffix of the name of each pod. */}}
{{- define "tombline.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* The groups with their defaults, as YAML. */}}
{{- define "tombline.groups" -}}
{{- $groups := dict }}
{{- range $name, $group := .Values.groups }}
{{- $merged := deepCopy $.Values.groupDefaults }}
{{- range $key, $value := $group }}
{{- $_ := set $merged $key $value }}
{{- end }}
{{- $_ := set $groups $name $merged }}
{{- end }}
{{- toYaml $groups }}
{{- end }}
