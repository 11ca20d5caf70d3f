# Resolves to the pods themselves: for the nodes, and for readers and downloads.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name | quote }}
  labels: {{- include "tombline.selector" . | nindent 4 }}
spec:
  clusterIP: None
  # No pod is ready before the pods have found each other.
  publishNotReadyAddresses: true
  selector: {{- include "tombline.selector" . | nindent 4 }}
  ports:
    - {name: grpc, port: 4317}
    - {name: https, port: 4318}
    - {name: peer, port: 4319}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-ingest
  labels: {{- include "tombline.selector" . | nindent 4 }}
  annotations: {{- toYaml .Values.ingestService.annotations | nindent 4 }}
spec:
  type: {{ .Values.ingestService.type }}
  selector:
    {{- include "tombline.selector" . | nindent 4 }}
    tombline/collector: "true"
  ports:
    - {name: grpc, port: 4317}
{{- with .Values.ingestIngress }}
{{- if .host }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $.Release.Name }}-ingress
  labels: {{- include "tombline.selector" $ | nindent 4 }}
spec:
  selector:
    {{- include "tombline.selector" $ | nindent 4 }}
    tombline/collector: "true"
  ports:
    - {name: https, port: 4318, appProtocol: https}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $.Release.Name }}-ingest
  labels: {{- include "tombline.selector" $ | nindent 4 }}
  annotations: {{- toYaml .annotations | nindent 4 }}
spec:
  {{- with .className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  tls:
    - hosts: [{{ quote .host }}]
      secretName: {{ required "ingestIngress.tlsSecretName is empty: senders must not pass their tokens without TLS" .tlsSecretName | quote }}
  rules:
    - host: {{ quote .host }}
      http:
        paths:
          {{- range list "traces" "logs" "metrics" }}
          - path: /v1/{{ . }}
            pathType: Exact
            backend: {service: {name: {{ $.Release.Name }}-ingress, port: {name: https}}}
          {{- end }}
{{- end }}
{{- end }}
