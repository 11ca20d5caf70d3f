# Scrapes the nodes of one cluster. /metrics needs no token.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yaml

scrape_configs:
  - job_name: tombline
    scheme: https
    tls_config:
      ca_file: ca.pem # From "tombline init". The path is relative to this file.
    static_configs:
      - targets: [a.example:4318, b.example:4318, c.example:4318]
