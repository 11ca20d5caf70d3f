{{- with .Values.recoverControllers }}
{{- if .pod }}
{{- $recovery := . }}
{{- $pod := dict }}
{{- range $groupName, $group := include "tombline.groups" $ | fromYaml }}
{{- range $zone := $.Values.zones }}
{{- range $index := until (int $group.replicasPerZone) }}
{{- if and (has "controller" $group.roles) (eq $recovery.pod (printf "%s-%s-%s-%d" $.Release.Name $groupName $zone $index)) }}
{{- $pod = dict "root" $ "group" $group "zone" $zone "name" $recovery.pod "flags" (list "--recover-controllers" (printf "--confirm-recovery=%s" (toString (default "" $recovery.confirmation)))) }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- if not $pod }}{{ fail (printf "recoverControllers.pod is %s, expected a pod with the role controller" .pod) }}{{ end }}
apiVersion: batch/v1
kind: Job
metadata:
  # The template of a Job is immutable, so each attempt has its own.
  name: {{ $.Release.Name }}-recover-{{ toJson . | sha256sum | trunc 6 }}
  labels: {{- include "tombline.selector" $ | nindent 4 }}
spec:
  # The first attempts may find the data directory still locked by the stopping pod.
  backoffLimit: 6
  template:
    metadata:
      # No Service selects this pod.
      labels: {tombline/recovery: {{ quote $.Release.Name }}}
    spec:
      restartPolicy: Never
      {{- include "tombline.podSettings" $pod | nindent 6 }}
      containers:
        - {{- include "tombline.container" $pod | nindent 10 }}
      volumes:
        {{- include "tombline.volumes" $pod | nindent 8 }}
        - name: data
          persistentVolumeClaim: {claimName: data-{{ .pod }}}
{{- end }}
{{- end }}
