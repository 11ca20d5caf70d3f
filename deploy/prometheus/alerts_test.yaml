# Run with: promtool test rules alerts_test.yaml
# Each alert is silent on the healthy samples of the first 9 minutes, and fires on the later ones.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'tombline_erasure_needs_operator{instance="a"}', values: 0x9 1x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineErasureBlocked}
      - eval_time: 30m
        alertname: TomblineErasureBlocked
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "An erasure cannot complete without an operator."
              runbook: docs/operations/runbook.md#tomblineerasureblocked

  - interval: 1m
    input_series:
      - {series: 'tombline_erasure_oldest_open_age_seconds{instance="a"}', values: 3000+60x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineErasureOpenTooLong}
      - eval_time: 30m
        alertname: TomblineErasureOpenTooLong
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "The oldest open erasure was filed over an hour ago."
              runbook: docs/operations/runbook.md#tomblineerasureopentoolong

  - interval: 1m
    input_series:
      - {series: 'tombline_erasure_late_link_age_seconds{instance="a"}', values: 6600+60x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineLateLinksOverdue}
      - eval_time: 30m
        alertname: TomblineLateLinksOverdue
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Records that are linked to an erased person may have waited over two hours for their removal."
              runbook: docs/operations/runbook.md#tomblinelatelinksoverdue

  - interval: 1m
    input_series:
      - {series: 'tombline_log_unqueryable_seconds{instance="a"}', values: 2x9 45x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineRecordsNotQueryable}
      - eval_time: 30m
        alertname: TomblineRecordsNotQueryable
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "Records that a acknowledged over 30 seconds ago are not queryable."
              runbook: docs/operations/runbook.md#tomblinerecordsnotqueryable

  - interval: 1m
    input_series:
      - {series: 'tombline_spill_bytes{instance="a"}', values: 1000000x9 2000000000x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineStorageLagging}
      - eval_time: 30m
        alertname: TomblineStorageLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "a holds over 1 GiB that storage has not taken."
              runbook: docs/operations/runbook.md#tomblinestoragelagging

  - interval: 1m
    input_series:
      - {series: 'tombline_spill_bytes{instance="a"}', values: 700x9 900x60}
      - {series: 'tombline_spill_quota_bytes{instance="a"}', values: 1000x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineSpillNearQuota}
      - eval_time: 30m
        alertname: TomblineSpillNearQuota
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "The spill of a is above 80% of its quota, at which ingest is refused."
              runbook: docs/operations/runbook.md#tomblinespillnearquota

  - interval: 1m
    input_series:
      - {series: 'tombline_disk_available_bytes{instance="a"}', values: 9000x9 9000-100x60}
      - {series: 'tombline_disk_reserve_bytes{instance="a"}', values: 1000x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineDiskFilling}
      - eval_time: 30m
        alertname: TomblineDiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The disk of a is near its reserve, or reaches it within 6 hours."
              runbook: docs/operations/runbook.md#tomblinediskfilling

  - interval: 1m
    input_series:
      - {series: 'tombline_controller_under_replicated_partitions{instance="a"}', values: 0x9 2x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblinePartitionsUnderReplicated}
      - eval_time: 30m
        alertname: TomblinePartitionsUnderReplicated
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Partitions have fewer than 3 log replicas or 2 storage replicas."
              runbook: docs/operations/runbook.md#tomblinepartitionsunderreplicated

  - interval: 1m
    input_series:
      - {series: 'tombline_controller_shards{instance="a",state="healthy"}', values: 9x70}
      - {series: 'tombline_controller_shards{instance="a",state="under_replicated"}', values: 0x19 2x50}
      - {series: 'tombline_controller_shards{instance="a",state="unreadable"}', values: 0x49 1x20}
    alert_rule_test:
      - {eval_time: 30m, alertname: TomblineShardsUnderReplicated}
      - {eval_time: 45m, alertname: TomblineShardsUnreadable}
      - eval_time: 45m
        alertname: TomblineShardsUnderReplicated
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Shards have fewer intact copies than storage_copies."
              runbook: docs/operations/runbook.md#tomblineshardsunderreplicated
      - eval_time: 55m
        alertname: TomblineShardsUnreadable
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Shards have no intact copy on a running node, so queries fail."
              runbook: docs/operations/runbook.md#tomblineshardsunreadable

  - interval: 1m
    input_series:
      - {series: 'tombline_controller_leaderless_partitions{instance="a"}', values: 0x9 1x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblinePartitionsWithoutLeader}
      - eval_time: 30m
        alertname: TomblinePartitionsWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Partitions have no leader and refuse ingest."
              runbook: docs/operations/runbook.md#tomblinepartitionswithoutleader

  - interval: 1m
    input_series:
      - {series: 'tombline_controller_nodes{instance="a"}', values: 3x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineNoControllerLeader}
      - eval_time: 30m
        alertname: TomblineNoControllerLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No controller leads, so queries and erasures are refused."
              runbook: docs/operations/runbook.md#tomblinenocontrollerleader

  - interval: 1m
    input_series:
      - {series: 'tombline_controller_nodes{instance="a", state="down"}', values: 0x9 1x60}
      - {series: 'tombline_controller_nodes{instance="a", state="up"}', values: 3x9 2x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineNodeDown}
      - eval_time: 30m
        alertname: TomblineNodeDown
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "A node is down, which blocks every new erasure."
              runbook: docs/operations/runbook.md#tomblinenodedown

  - interval: 1m
    input_series:
      - {series: 'tombline_node_ready{instance="a"}', values: 1x9 0x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineNodeNotReady}
      - eval_time: 30m
        alertname: TomblineNodeNotReady
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "a runs but does not serve."
              runbook: docs/operations/runbook.md#tomblinenodenotready

  - interval: 1m
    input_series:
      - {series: 'tombline_ingest_requests_total{instance="a", result="stored"}', values: 0+1000x70}
      - {series: 'tombline_ingest_requests_total{instance="a", result="unavailable"}', values: 0+10x9 100+200x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineIngestRefused}
      - eval_time: 30m
        alertname: TomblineIngestRefused
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Over 5% of the ingest requests are answered with 503."
              runbook: docs/operations/runbook.md#tomblineingestrefused

  - interval: 1m
    input_series:
      - {series: 'tombline_store_corrupt_segments_total{instance="a"}', values: 0x9 1x60}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineCorruptSegments}
      - eval_time: 30m
        alertname: TomblineCorruptSegments
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "a has found corrupt segments."
              runbook: docs/operations/runbook.md#tomblinecorruptsegments

  - interval: 1m
    input_series:
      - {series: 'tombline_store_corrupt_ranges{instance="a"}', values: 1x5 0x5 1x60}
      - {series: 'tombline_store_verification_age_seconds{instance="a"}', values: 259200x20 520000x60}
      - {series: 'tombline_database_damaged{instance="a", database="control"}', values: 1x5 0x5 1x60}
    alert_rule_test:
      - {eval_time: 20m, alertname: TomblineUnrepairedDatabase}
      - eval_time: 30m
        alertname: TomblineUnrepairedDatabase
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, database: control}
            exp_annotations:
              summary: "a cannot refill its damaged control database."
              runbook: docs/operations/runbook.md#tomblineunrepaireddatabase
      - {eval_time: 20m, alertname: TomblineUnrepairedSegments}
      - {eval_time: 20m, alertname: TomblineVerificationOverdue}
      - eval_time: 30m
        alertname: TomblineUnrepairedSegments
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations:
              summary: "a has corrupt segments that it cannot repair."
              runbook: docs/operations/runbook.md#tomblineunrepairedsegments
      - eval_time: 30m
        alertname: TomblineVerificationOverdue
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "a has not verified a segment for 6 days."
              runbook: docs/operations/runbook.md#tomblineverificationoverdue

  - interval: 1m
    input_series:
      - {series: 'tombline_auth_refusals_total{instance="a", scope="ingest", reason="expired"}', values: 0+0x25 1x45}
      - {series: 'tombline_auth_refusals_total{instance="a", scope="query", reason="missing"}', values: 0+1x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineSenderTokenRefused}
      - eval_time: 30m
        alertname: TomblineSenderTokenRefused
        exp_alerts:
          - exp_labels: {severity: critical, reason: expired}
            exp_annotations:
              summary: "Senders are refused (expired) and discard their batches."
              runbook: docs/operations/runbook.md#tomblinesendertokenrefused

  - interval: 1m
    input_series:
      - {series: 'tombline_ingest_requests_total{instance="a", result="too_large"}', values: 0+0x25 1x45}
      - {series: 'tombline_ingest_requests_total{instance="a", result="unavailable"}', values: 0+1x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineBatchesRejected}
      - eval_time: 30m
        alertname: TomblineBatchesRejected
        exp_alerts:
          - exp_labels: {severity: warning, result: too_large}
            exp_annotations:
              summary: "Batches are rejected as too_large, and their senders discard them."
              runbook: docs/operations/runbook.md#tomblinebatchesrejected

  - interval: 1m
    input_series:
      - {series: 'tombline_token_expiry_timestamp_seconds{instance="a", id="5f1c09e2a7b3d846"}', values: 1210200x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineTokenExpiresSoon}
      - eval_time: 30m
        alertname: TomblineTokenExpiresSoon
        exp_alerts:
          - exp_labels: {severity: warning, id: 5f1c09e2a7b3d846}
            exp_annotations:
              summary: "Token 5f1c09e2a7b3d846 expires within 14 days."
              runbook: docs/operations/runbook.md#tomblinetokenexpiressoon

  - interval: 1m
    input_series:
      - {series: 'tombline_tls_certificate_expiry_timestamp_seconds{instance="a"}', values: 1815000x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineCertificateExpiresSoon}
      - eval_time: 30m
        alertname: TomblineCertificateExpiresSoon
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "The certificate of a expires within 21 days, or has expired."
              runbook: docs/operations/runbook.md#tomblinecertificateexpiressoon

  - interval: 1m
    input_series:
      - {series: 'tombline_client_connections{instance="a"}', values: 10x9 500x60}
      - {series: 'tombline_client_connections_limit{instance="a"}', values: 512x70}
    alert_rule_test:
      - {eval_time: 9m, alertname: TomblineConnectionsNearLimit}
      - eval_time: 30m
        alertname: TomblineConnectionsNearLimit
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations:
              summary: "a has used over 80% of its client connections."
              runbook: docs/operations/runbook.md#tomblineconnectionsnearlimit

  - interval: 1m
    input_series:
      - {series: 'tombline_ledger_oldest_unsaved_erasure_age_seconds{instance="a"}', values: 0+60x70}
    alert_rule_test:
      - {eval_time: 59m, alertname: TomblineLedgerBackupStale}
      - eval_time: 65m
        alertname: TomblineLedgerBackupStale
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "An erasure has been in no backup of the ledger for over an hour."
              runbook: docs/operations/runbook.md#tomblineledgerbackupstale

  - interval: 1m
    input_series:
      - {series: 'tombline_ledger_missing_refusals_total{instance="a"}', values: 0x60 1+1x10}
    alert_rule_test:
      - {eval_time: 59m, alertname: TomblineLedgerMissing}
      - eval_time: 65m
        alertname: TomblineLedgerMissing
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "Senders get 503 because the cluster was formed without their ledger."
              runbook: docs/operations/runbook.md#tomblineledgermissing
