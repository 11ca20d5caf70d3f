# Grafana data sources for the telemetry in Tombline. Copy this file to
# /etc/grafana/provisioning/datasources/ and set these variables for Grafana:
#
#   TOMBLINE_URL      the base URL of a node or a load balancer
#   TOMBLINE_TOKEN    a token with the scope query
#
# Leave query caching off: a cache is a copy that no erasure reaches.
apiVersion: 1
datasources:
  - name: Tombline traces
    uid: tombline-traces
    type: jaeger
    access: proxy
    url: $TOMBLINE_URL/jaeger
    jsonData: &settings
      httpHeaderName1: Authorization
      tlsAuthWithCACert: true
    secureJsonData: &secrets
      httpHeaderValue1: Bearer $TOMBLINE_TOKEN
      tlsCACert: $__file{/etc/grafana/tombline-ca.pem}

  - name: Tombline logs
    uid: tombline-logs
    type: loki
    access: proxy
    url: $TOMBLINE_URL # Grafana appends /loki/api/v1.
    jsonData: *settings
    secureJsonData: *secrets

  - name: Tombline metrics
    uid: tombline-metrics
    type: prometheus
    access: proxy
    url: $TOMBLINE_URL/prometheus
    jsonData:
      httpHeaderName1: Authorization
      tlsAuthWithCACert: true
      # The export interval of the SDKs. At Grafana's default of 15s, the window of rate() holds one point.
      timeInterval: 60s
    secureJsonData: *secrets
