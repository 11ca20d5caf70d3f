{{- range $groupName, $group := include "tombline.groups" . | fromYaml }}
{{- range $zone := $.Values.zones }}
{{- $name := printf "%s-%s-%s" $.Release.Name $groupName $zone }}
{{- if gt (len $name) 52 }}{{ fail (printf "the StatefulSet name %s is longer than 52 characters" $name) }}{{ end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- include "tombline.selector" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name | quote }}
  replicas: {{ $group.replicasPerZone }}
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
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{- toYaml $.Values.imagePullSecrets | nindent 8 }}
      nodeSelector: {{- merge (dict $.Values.topologyKey $zone) $group.nodeSelector | toYaml | nindent 8 }}
      tolerations: {{- toYaml $group.tolerations | nindent 8 }}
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
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: tombline
          image: {{ quote $.Values.image }}
          args:
            - node
            - --name=$(POD_NAME)
            - --advertise-host=$(POD_NAME).{{ include "tombline.domain" $ }}
            - --zone={{ $zone }}
            - --roles={{ join "," $group.roles }}
            - --config=/etc/tombline/config/config.yaml
            - --secret-file=/etc/tombline/secret/cluster.secret
            - --data-dir=/var/lib/tombline/data
            - --secret-marker-file=/var/lib/tombline/cluster.secret.used
            - --decommission-marker-file=/var/lib/tombline/decommissioned
            {{- if $.Values.tlsSecretName }}
            - --tls-cert-file=/etc/tombline/tls/tls.crt
            - --tls-key-file=/etc/tombline/tls/tls.key
            {{- end }}
            {{- range $group.extraArgs }}
            - {{ quote . }}
            {{- end }}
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
          resources: {{- toYaml $group.resources | nindent 12 }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tombline}
            - {name: config, mountPath: /etc/tombline/config, readOnly: true}
            - {name: secret, mountPath: /etc/tombline/secret, readOnly: true}
            {{- if $.Values.tlsSecretName }}
            - {name: tls, mountPath: /etc/tombline/tls, readOnly: true}
            {{- end }}
      volumes:
        - name: config
          configMap: {name: {{ quote $.Release.Name }}}
        - name: secret
          secret: {secretName: {{ quote $.Values.secretName }}, defaultMode: 0440}
        {{- with $.Values.tlsSecretName }}
        - name: tls
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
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
