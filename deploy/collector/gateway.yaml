# An OpenTelemetry Collector for a gateway that is offline for up to six hours.
# It needs the file_storage extension, which the contrib distribution has.
#
#   TOMBLINE_URL      the base URL of a node or a load balancer
#   TOMBLINE_TOKEN    a token with the scope ingest. While it is refused, the batches stay queued.
#
# Run reserve-queue-space before each start: without it, a full disk or a signal during the start loses batches.
# At a shutdown the Collector logs "Dropping data" for batches in flight, but keeps them queued.
# No erasure reaches the queue. Tombline drops an erased person's records on arrival.
receivers:
  otlp:
    protocols:
      # These endpoints have no authentication: bind them to a trusted network only.
      grpc: {endpoint: "${env:GATEWAY_GRPC_ADDRESS:-localhost:4317}"}
      http: {endpoint: "${env:GATEWAY_HTTP_ADDRESS:-localhost:4318}"}

extensions:
  file_storage:
    directory: ${env:GATEWAY_QUEUE_DIRECTORY:-/var/lib/otelcol/queue}
    create_directory: true
    fsync: true
    # Compaction returns the space of delivered batches, which otherwise stay in the file.
    compaction:
      on_start: true
      cleanup_on_start: true # An interrupted compaction leaves a copy of the queue.
      on_rebound: true
      directory: ${env:GATEWAY_QUEUE_DIRECTORY:-/var/lib/otelcol/queue}

exporters:
  # Do not set an Idempotency-Key header: a fixed one makes every later batch a 409.
  otlp_http:
    endpoint: ${env:TOMBLINE_URL}
    headers:
      Authorization: Bearer ${env:TOMBLINE_TOKEN}
      # The Collector discards a batch on a 401 or 403. With this header a node returns 503 instead.
      Tombline-Retry-Denied: "true"
      # It also discards a batch on a 413. With this header a node stores such a batch in parts instead.
      Tombline-Split-Oversized: "true"
    tls:
      ca_file: ${env:TOMBLINE_CA_FILE:-/etc/otelcol/tombline-ca.pem}
    compression: zstd
    # With a backlog, 10 uploads for each signal share the uplink, and one that times out starts
    # again from its first byte. 30 batches of 650 KB take 10 minutes at 260 kbit/s.
    timeout: 10m
    retry_on_failure:
      max_elapsed_time: 0 # The default discards a batch after five minutes.
      max_interval: 30s
    sending_queue:
      # max_size is the body limit of a node, which only millions of empty records reach. Change neither size, and add no
      # batch processor. Tombline recognizes a retry by its bytes: merged requests can be grouped differently
      # after a crash, and equal parts of one request would be stored once.
      batch: {sizer: bytes, min_size: 0, max_size: 67108864}
      storage: file_storage
      sizer: bytes
      # For each signal, at most GATEWAY_QUEUE_BYTES. Its default of 32 GiB is six hours
      # of 10,000 records a second at 150 bytes.
      # A full queue refuses new requests with a retryable error.
      queue_size: ${file:${env:GATEWAY_QUEUE_DIRECTORY:-/var/lib/otelcol/queue}/reserve-queue-space.bytes}

service:
  extensions: [file_storage]
  pipelines:
    traces: {receivers: [otlp], exporters: [otlp_http]}
    logs: {receivers: [otlp], exporters: [otlp_http]}
    metrics: {receivers: [otlp], exporters: [otlp_http]}
