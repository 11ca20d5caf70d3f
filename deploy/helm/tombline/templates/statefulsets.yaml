{{- /* "helm upgrade --reuse-values" omits the defaults of a newer chart. */}}
{{- $restore := merge (dict) (default dict .Values.restoreLedger) (dict "file" "ledger.backup" "zone" "") }}
{{- if not (has $restore.zone (append .Values.zones "")) }}
{{- fail (printf "restoreLedger.zone is %s, expected one of zones" $restore.zone) }}
{{- end }}
{{- range $groupName, $group := include "tombline.groups" . | fromYaml }}
{{- range $zone := $.Values.zones }}
{{- $name := printf "%s-%s-%s" $.Release.Name $groupName $zone }}
{{- if gt (len $name) 52 }}{{ fail (printf "the StatefulSet name %s is longer than 52 characters" $name) }}{{ end }}
{{- $pod := dict "root" $ "group" $group "zone" $zone "name" "$(POD_NAME)" "flags" list }}
{{- if and $restore.volume (has "controller" $group.roles) (has $restore.zone (list "" $zone)) }}
{{- $pod = merge (dict "backupVolume" $restore.volume "flags" (list (printf "--restore-ledger=/etc/tombline/backup/%s" $restore.file))) $pod }}
{{- end }}
{{- $isRecovered := regexMatch (printf "^%s-[0-9]+$" $name) (dig "pod" "" (default dict $.Values.recoverControllers)) }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tombline.selector" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name | quote }}
  replicas: {{ ternary 0 $group.replicasPerZone $isRecovered }}
  podManagementPolicy: Parallel
  # A rolling update would restart one pod of every StatefulSet at the same time.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "tombline.selector" $ | nindent 6 }}
      tombline/group: {{ quote $groupName }}
      tombline/zone: {{ quote $zone }}
  template:
    metadata:
      labels:
        {{- include "tombline.selector" $ | nindent 8 }}
        tombline/group: {{ quote $groupName }}
        tombline/zone: {{ quote $zone }}
        {{- range $group.roles }}
        tombline/{{ . }}: "true"
        {{- end }}
    spec:
      {{- include "tombline.podSettings" $pod | nindent 6 }}
      affinity:
        # A 200 means two machines, so no two pods of one role share a machine.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            {{- range $group.roles }}
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  {{- include "tombline.selector" $ | nindent 18 }}
                  tombline/{{ . }}: "true"
            {{- end }}
      containers:
        - {{- include "tombline.container" $pod | nindent 10 }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: grpc, containerPort: 4317}
            - {name: https, containerPort: 4318}
            - {name: peer, containerPort: 4319}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 4
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 20
            timeoutSeconds: 10
            failureThreshold: 6
      volumes: {{- include "tombline.volumes" $pod | nindent 8 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $group.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $group.volumeSize }}}
{{- end }}
{{- end }}
