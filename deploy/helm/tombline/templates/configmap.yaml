{{- $join := list }}
{{- $nodeCount := 0 }}
{{- $roleCounts := dict "controller" 0 "collector" 0 "storage" 0 "query" 0 }}
{{- range $name, $group := include "tombline.groups" . | fromYaml }}
{{- $count := mul $group.replicasPerZone (len $.Values.zones) }}
{{- $nodeCount = add $nodeCount $count }}
{{- range $group.roles }}
{{- $_ := set $roleCounts . (add (get $roleCounts .) $count) }}
{{- end }}
{{- if has "controller" $group.roles }}
{{- if $join }}{{ fail "several groups have the role controller, expected one" }}{{ end }}
{{- /* With any controller left out, the others could form a second cluster on empty volumes. */}}
{{- range $index := until (int $group.replicasPerZone) }}
{{- range $.Values.zones }}
{{- $join = append $join (printf "%s-%s-%s-%d.%s:4319" $.Release.Name $name . $index (include "tombline.domain" $)) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- range $role, $minimum := dict "controller" 3 "collector" 3 "storage" (default 2 .Values.config.storage_copies) "query" 1 }}
{{- if lt (int (get $roleCounts $role)) (int $minimum) }}
{{- fail (printf "%v pods have the role %s, expected at least %v: add zones or raise replicasPerZone" (get $roleCounts $role) $role $minimum) }}
{{- end }}
{{- end }}
{{- $names := default list .Values.config.tls_names }}
{{- range $service := list .Release.Name (printf "%s-ingest" .Release.Name) }}
{{- $qualified := printf "%s.%s" $service $.Release.Namespace }}
{{- $names = concat $names (list $service $qualified (printf "%s.svc" $qualified) (printf "%s.svc.%s" $qualified $.Values.clusterDomain)) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tombline.selector" . | nindent 4 }}
data:
  config.yaml: |
    {{- mergeOverwrite (deepCopy .Values.config) (dict "join" $join "expected_nodes" $nodeCount "tls_names" $names) | toYaml | nindent 4 }}
