{{/* Each template takes root, group, zone, the name of the node, further flags, and optionally backupVolume. */}}

{{- define "tombline.podSettings" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{- toYaml .root.Values.imagePullSecrets | nindent 2 }}
nodeSelector: {{- merge (dict .root.Values.topologyKey .zone) .group.nodeSelector | toYaml | nindent 2 }}
tolerations: {{- toYaml .group.tolerations | nindent 2 }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tombline.container" -}}
name: tombline
image: {{ quote .root.Values.image }}
args:
  - node
  - --name={{ .name }}
  - --advertise-host={{ .name }}.{{ include "tombline.domain" .root }}
  - --zone={{ .zone }}
  - --roles={{ join "," .group.roles }}
  - --config=/etc/tombline/config/config.yaml
  - --secret-file=/etc/tombline/secret/cluster.secret
  - --data-dir=/var/lib/tombline/data
  - --secret-marker-file=/var/lib/tombline/cluster.secret.used
  - --decommission-marker-file=/var/lib/tombline/decommissioned
  {{- if .root.Values.tlsSecretName }}
  - --tls-cert-file=/etc/tombline/tls/tls.crt
  - --tls-key-file=/etc/tombline/tls/tls.key
  {{- end }}
  {{- if contains "--recover-controllers" (join " " .group.extraArgs) }}{{ fail "extraArgs has --recover-controllers, which would take effect at a later restart: set recoverControllers.pod" }}{{ end }}
  {{- range concat .group.extraArgs .flags }}
  - {{ quote . }}
  {{- end }}
resources: {{- toYaml .group.resources | nindent 2 }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: data, mountPath: /var/lib/tombline}
  - {name: config, mountPath: /etc/tombline/config, readOnly: true}
  - {name: secret, mountPath: /etc/tombline/secret, readOnly: true}
  {{- if .root.Values.tlsSecretName }}
  - {name: tls, mountPath: /etc/tombline/tls, readOnly: true}
  {{- end }}
  {{- if .backupVolume }}
  - {name: backup, mountPath: /etc/tombline/backup, readOnly: true}
  {{- end }}
{{- end }}

{{/* Every volume but data. */}}
{{- define "tombline.volumes" -}}
- name: config
  configMap: {name: {{ quote .root.Release.Name }}}
- name: secret
  secret: {secretName: {{ quote .root.Values.secretName }}, defaultMode: 0440}
{{- with .root.Values.tlsSecretName }}
- name: tls
  secret: {secretName: {{ quote . }}, defaultMode: 0440}
{{- end }}
{{- with .backupVolume }}
- name: backup
  {{- toYaml . | nindent 2 }}
{{- end }}
{{- end }}
