# Alert rules for one Tombline cluster. Each runbook annotation is a section of docs/operations/runbook.md.
# Cluster-wide metrics move with the controller leader, so their rules drop the instance label.
groups:
  - name: tombline
    rules:
      - alert: TomblineErasureBlocked
        expr: max(tombline_erasure_needs_operator) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "An erasure cannot complete without an operator."
          runbook: docs/operations/runbook.md#tomblineerasureblocked

      - alert: TomblineErasureOpenTooLong
        expr: max(tombline_erasure_oldest_open_age_seconds) > 3600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The oldest open erasure was filed over an hour ago."
          runbook: docs/operations/runbook.md#tomblineerasureopentoolong

      - alert: TomblineLateLinksOverdue
        expr: max(tombline_erasure_late_link_age_seconds) >= 7200
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Records that are linked to an erased person may have waited over two hours for their removal."
          runbook: docs/operations/runbook.md#tomblinelatelinksoverdue

      - alert: TomblineRecordsNotQueryable
        expr: tombline_log_unqueryable_seconds > 30
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Records that {{ $labels.instance }} acknowledged over 30 seconds ago are not queryable."
          runbook: docs/operations/runbook.md#tomblinerecordsnotqueryable

      - alert: TomblineStorageLagging
        expr: tombline_spill_bytes > 2^30
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds over 1 GiB that storage has not taken."
          runbook: docs/operations/runbook.md#tomblinestoragelagging

      - alert: TomblineSpillNearQuota
        expr: tombline_spill_bytes / tombline_spill_quota_bytes > 0.8
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The spill of {{ $labels.instance }} is above 80% of its quota, at which ingest is refused."
          runbook: docs/operations/runbook.md#tomblinespillnearquota

      - alert: TomblineDiskFilling
        expr: >
          tombline_disk_available_bytes < 2 * tombline_disk_reserve_bytes
          or predict_linear(tombline_disk_available_bytes[1h], 6 * 3600) < tombline_disk_reserve_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is near its reserve, or reaches it within 6 hours."
          runbook: docs/operations/runbook.md#tomblinediskfilling

      - alert: TomblinePartitionsUnderReplicated
        expr: max(tombline_controller_under_replicated_partitions) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Partitions have fewer than 3 log replicas or 2 storage replicas."
          runbook: docs/operations/runbook.md#tomblinepartitionsunderreplicated

      - alert: TomblineShardsUnderReplicated
        expr: max(tombline_controller_shards{state="under_replicated"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Shards have fewer intact copies than storage_copies."
          runbook: docs/operations/runbook.md#tomblineshardsunderreplicated

      - alert: TomblineShardsUnreadable
        expr: max(tombline_controller_shards{state="unreadable"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Shards have no intact copy on a running node, so queries fail."
          runbook: docs/operations/runbook.md#tomblineshardsunreadable

      - alert: TomblinePartitionsWithoutLeader
        expr: max(tombline_controller_leaderless_partitions) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Partitions have no leader and refuse ingest."
          runbook: docs/operations/runbook.md#tomblinepartitionswithoutleader

      - alert: TomblineNoControllerLeader
        expr: absent(tombline_controller_nodes)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so queries and erasures are refused."
          runbook: docs/operations/runbook.md#tomblinenocontrollerleader

      - alert: TomblineNodeDown
        expr: max(tombline_controller_nodes{state="down"}) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "A node is down, which blocks every new erasure."
          runbook: docs/operations/runbook.md#tomblinenodedown

      - alert: TomblineNodeNotReady
        expr: tombline_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but does not serve."
          runbook: docs/operations/runbook.md#tomblinenodenotready

      - alert: TomblineIngestRefused
        expr: sum(rate(tombline_ingest_requests_total{result="unavailable"}[5m])) / sum(rate(tombline_ingest_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Over 5% of the ingest requests are answered with 503."
          runbook: docs/operations/runbook.md#tomblineingestrefused

      - alert: TomblineCorruptSegments
        expr: increase(tombline_store_corrupt_segments_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found corrupt segments."
          runbook: docs/operations/runbook.md#tomblinecorruptsegments

      - alert: TomblineUnrepairedSegments
        expr: tombline_store_corrupt_ranges > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has corrupt segments that it cannot repair."
          runbook: docs/operations/runbook.md#tomblineunrepairedsegments

      - alert: TomblineUnrepairedDatabase
        expr: tombline_database_damaged > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot refill its damaged {{ $labels.database }} database."
          runbook: docs/operations/runbook.md#tomblineunrepaireddatabase

      - alert: TomblineVerificationOverdue
        expr: tombline_store_verification_age_seconds > 6 * 86400
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not verified a segment for 6 days."
          runbook: docs/operations/runbook.md#tomblineverificationoverdue

      - alert: TomblineSenderTokenRefused
        expr: sum by (reason) (increase(tombline_auth_refusals_total{scope="ingest"}[15m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Senders are refused ({{ $labels.reason }}) and discard their batches."
          runbook: docs/operations/runbook.md#tomblinesendertokenrefused

      - alert: TomblineBatchesRejected
        expr: sum by (result) (increase(tombline_ingest_requests_total{result!~"stored|replayed|limited|unavailable"}[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Batches are rejected as {{ $labels.result }}, and their senders discard them."
          runbook: docs/operations/runbook.md#tomblinebatchesrejected

      - alert: TomblineTokenExpiresSoon
        expr: min by (id) (tombline_token_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Token {{ $labels.id }} expires within 14 days."
          runbook: docs/operations/runbook.md#tomblinetokenexpiressoon

      - alert: TomblineCertificateExpiresSoon
        expr: tombline_tls_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 21 days, or has expired."
          runbook: docs/operations/runbook.md#tomblinecertificateexpiressoon

      - alert: TomblineConnectionsNearLimit
        expr: tombline_client_connections / tombline_client_connections_limit > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used over 80% of its client connections."
          runbook: docs/operations/runbook.md#tomblineconnectionsnearlimit

      - alert: TomblineLedgerBackupStale
        expr: max(tombline_ledger_oldest_unsaved_erasure_age_seconds) > 3600
        labels: {severity: warning}
        annotations:
          summary: "An erasure has been in no backup of the ledger for over an hour."
          runbook: docs/operations/runbook.md#tomblineledgerbackupstale

      - alert: TomblineLedgerMissing
        expr: sum(increase(tombline_ledger_missing_refusals_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "Senders get 503 because the cluster was formed without their ledger."
          runbook: docs/operations/runbook.md#tomblineledgermissing
