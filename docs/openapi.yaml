openapi: 3.0.3
info:
  title: Tombline API
  version: "1"
  description: |
    The native API. Any node serves any request. `x-scope` is the scope that the token
    needs: `any` is any valid token, and `none` needs no token. `tombline dev` needs none at all.

    OTLP ingest (`/v1/traces`, `/v1/logs`, `/v1/metrics`) and the Jaeger, Prometheus and
    Loki APIs follow their own specifications.
servers:
  - {url: "http://127.0.0.1:4318", description: tombline dev}
security:
  - token: []
paths:
  /api/v1/erasures:
    post:
      operationId: fileErasure
      tags: [Erasures]
      summary: File an erasure
      description: No query or download that starts after the 202 returns a matching record. It is permanent.
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureRequest"}}}}
      responses:
        "202": {description: Accepted, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        "409": {description: "The idempotency key was used for another request.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listErasures
      tags: [Erasures]
      summary: List erasures, newest first
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/ErasureState"}
        - {$ref: "#/components/parameters/ErasureReference"}
        - {$ref: "#/components/parameters/ErasureSearch"}
        - {$ref: "#/components/parameters/ErasureStart"}
        - {$ref: "#/components/parameters/ErasureEnd"}
        - {$ref: "#/components/parameters/Cursor"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/summary:
    get:
      operationId: summarizeErasures
      tags: [Erasures]
      summary: Get the totals of the erasures of a period
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/ErasureState"}
        - {$ref: "#/components/parameters/ErasureReference"}
        - {$ref: "#/components/parameters/ErasureSearch"}
        - {$ref: "#/components/parameters/ErasureStart"}
        - {$ref: "#/components/parameters/ErasureEnd"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureSummary"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/lookup:
    post:
      operationId: lookUpSubjects
      tags: [Erasures]
      summary: Find the erasures that cover each subject
      x-scope: erase
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LookupRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/LookupResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/drops:
    get:
      operationId: getAllDrops
      tags: [Erasures]
      summary: Count the later arrivals that all erasures dropped, by service
      x-scope: erase
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureDrops"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/batch:
    post:
      operationId: fileErasures
      tags: [Erasures]
      summary: File up to 10,000 erasures
      description: The response has a status or an error for each request, in order.
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/IdempotencyKey"}
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureBatchRequest"}}}}
      responses:
        "202": {description: Accepted, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureBatchResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/file:
    post:
      operationId: eraseFile
      tags: [Erasures]
      summary: Check, count or file the rows of a CSV or JSON Lines file
      description: Each row is one erasure. Repeating the request files nothing twice. The response names lines and no value of the file.
      x-scope: erase
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureFileRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureFileResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/{id}:
    get:
      operationId: getErasure
      tags: [Erasures]
      summary: Get the state and the blockers of an erasure
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/ID"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/{id}/drops:
    get:
      operationId: getErasureDrops
      tags: [Erasures]
      summary: Count the later arrivals that an erasure dropped, by service
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/ID"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ErasureDrops"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/erasures/{id}/receipt:
    get:
      operationId: getReceipt
      tags: [Erasures]
      summary: Get the signed receipt
      description: Keep the response as it is, because the signature covers the text of its member receipt.
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/ID"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SignedReceipt"}}}}
        "409": {description: "The erasure is not completed.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/receipts:
    get:
      operationId: downloadReceipts
      tags: [Erasures]
      summary: Download the receipts of the completed erasures of a period
      description: One SignedReceipt on each line, newest first. An error after the first line aborts the connection.
      x-scope: erase
      parameters:
        - {$ref: "#/components/parameters/ErasureState"}
        - {$ref: "#/components/parameters/ErasureReference"}
        - {$ref: "#/components/parameters/ErasureSearch"}
        - {$ref: "#/components/parameters/ErasureStart"}
        - {$ref: "#/components/parameters/ErasureEnd"}
        - {name: end_marker, in: query, description: "End a complete body with an empty line, and set the header Tombline-End-Marker.", schema: {type: boolean}}
      responses:
        "200": {description: OK, content: {application/jsonl: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/receipt-key:
    get:
      operationId: getReceiptKey
      tags: [Erasures]
      summary: Get the public key that verifies receipts
      x-scope: none
      security: []
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ReceiptKey"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/rules:
    get:
      operationId: getRules
      tags: [Erasures]
      summary: Get the matching rules
      x-scope: any
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: addRules
      tags: [Erasures]
      summary: Add subject keys, aliases and text markers
      description: Rules cannot be removed.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Rules"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/rider-services:
    get:
      operationId: listRiderServices
      tags: [Erasures]
      summary: List the services that are declared as used by riders alone
      x-scope: any
      responses:
        "200": {description: "All declarations.", content: {application/json: {schema: {$ref: "#/components/schemas/RiderServiceList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/rider-services/{name}:
    put:
      operationId: declareRiderService
      tags: [Erasures]
      summary: Declare that only riders use a service
      description: A related identifier has the sharing none only if a record of such a service ties it to the person.
      x-scope: admin
      parameters:
        - {name: name, in: path, required: true, schema: {type: string, maxLength: 256}, description: "An exact value of service.name."}
      responses:
        "200": {description: "All declarations.", content: {application/json: {schema: {$ref: "#/components/schemas/RiderServiceList"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeRiderService
      tags: [Erasures]
      summary: Remove the declaration of a service, if it has one
      x-scope: admin
      parameters:
        - {name: name, in: path, required: true, schema: {type: string, maxLength: 256}, description: "An exact value of service.name."}
      responses:
        "200": {description: "All declarations.", content: {application/json: {schema: {$ref: "#/components/schemas/RiderServiceList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ingest/traffic:
    get:
      operationId: getIngestTraffic
      tags: [Ingest]
      summary: List the services and tokens that send most
      description: The rates are those of the whole cluster in the last 5 to 10 seconds.
      x-scope: admin
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}, description: "How many services, and how many tokens."}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/IngestTraffic"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ingest/rules:
    get:
      operationId: getIngestRules
      tags: [Ingest]
      summary: List the limits of tokens and the dropped services
      x-scope: admin
      responses:
        "200": {description: "All rules.", content: {application/json: {schema: {$ref: "#/components/schemas/IngestRules"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ingest/token-limits:
    post:
      operationId: limitToken
      tags: [Ingest]
      summary: Set or replace the rate limit of the tokens with one name
      description: The limit is that of the whole cluster. The excess gets a retryable 503. It is a 409 below cluster version 2.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenLimitRequest"}}}}
      responses:
        "200": {description: "All rules.", content: {application/json: {schema: {$ref: "#/components/schemas/IngestRules"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ingest/token-limits/{digest}:
    delete:
      operationId: liftTokenLimit
      tags: [Ingest]
      summary: Remove the limit of a token name, if it has one
      x-scope: admin
      parameters:
        - {name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/NameDigest"}}
      responses:
        "200": {description: "All rules.", content: {application/json: {schema: {$ref: "#/components/schemas/IngestRules"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ingest/service-drops:
    post:
      operationId: dropService
      tags: [Ingest]
      summary: Drop the arriving records of a service
      description: They are lost, because their senders get a partial success. It is a 409 below cluster version 2.
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ServiceDropRequest"}}}}
      responses:
        "200": {description: "All rules.", content: {application/json: {schema: {$ref: "#/components/schemas/IngestRules"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ingest/service-drops/{digest}:
    delete:
      operationId: liftServiceDrop
      tags: [Ingest]
      summary: Remove the drop of a service, if it has one
      x-scope: admin
      parameters:
        - {name: digest, in: path, required: true, schema: {$ref: "#/components/schemas/NameDigest"}}
      responses:
        "200": {description: "All rules.", content: {application/json: {schema: {$ref: "#/components/schemas/IngestRules"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/query:
    post:
      operationId: queryRecords
      tags: [Queries]
      summary: Search records, newest first
      x-scope: query
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/QueryRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/QueryResponse"}}}}
        "409": {description: "The restore of a snapshot has moved the record of the cursor.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/count:
    post:
      operationId: countRecords
      tags: [Queries]
      summary: Count records, optionally by keys and time
      x-scope: query
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/CountRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/CountResponse"}}}}
        "422": {description: "There are too many groups.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/keys:
    post:
      operationId: listKeys
      tags: [Queries]
      summary: List the attribute keys of the matching records
      x-scope: query
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/QueryRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/KeysResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/traces/{trace_id}:
    get:
      operationId: getTrace
      tags: [Queries]
      summary: Get the spans of a trace as OTLP JSON
      x-scope: query
      parameters:
        - {name: trace_id, in: path, required: true, description: 32 hexadecimal digits., schema: {type: string}}
        - {name: allow_partial, in: query, description: Respond without the spans that cannot be read., schema: {type: boolean}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Trace"}}}}
        "404": {description: "No span has this trace ID.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/exports:
    post:
      operationId: createExport
      tags: [Exports]
      summary: Start an export
      x-scope: export
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/ExportRequest"}}}}
      responses:
        "202": {description: Accepted, content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listExports
      tags: [Exports]
      summary: List exports, newest first and without parts
      x-scope: export
      parameters:
        - {$ref: "#/components/parameters/Cursor"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ExportList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/exports/{id}:
    get:
      operationId: getExport
      tags: [Exports]
      summary: Get the state and the parts of an export
      x-scope: export
      parameters:
        - {$ref: "#/components/parameters/ID"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteExport
      tags: [Exports]
      summary: Destroy the files of an export
      x-scope: export
      parameters:
        - {$ref: "#/components/parameters/ID"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Export"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/exports/{id}/parts/{part}:
    get:
      operationId: downloadPart
      tags: [Exports]
      summary: Download a part
      description: The connection is reset if an erasure withdraws the part meanwhile.
      x-scope: export
      parameters:
        - {$ref: "#/components/parameters/ID"}
        - {name: part, in: path, required: true, description: The last element of the url of a part., schema: {type: string}}
        - {name: Range, in: header, description: One byte range., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Part"}
        "206": {$ref: "#/components/responses/Part"}
        "410": {description: "The part is withdrawn, or the export has ended.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster:
    get:
      operationId: getCluster
      tags: [Cluster]
      summary: Get the nodes, the partitions and the erasure progress
      x-scope: any
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Cluster"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/nodes/{id}/decommission:
    post:
      operationId: decommissionNode
      tags: [Cluster]
      summary: Drain a live node, or attest that the disk of a dead one is destroyed, lost or stolen
      x-scope: admin
      parameters:
        - {$ref: "#/components/parameters/ID"}
      requestBody: {content: {application/json: {schema: {$ref: "#/components/schemas/DecommissionRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Node"}}}}
        "409": {description: "The state of the node or the size of the cluster forbids it.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/settings:
    post:
      operationId: changeSettings
      tags: [Cluster]
      summary: Change the retention, the link horizon or the number of storage copies
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/SettingsRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/SettingsChange"}}}}
        "409": {description: "A lower value lacks confirm, storage nodes are too few, or the configuration is pending.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/safe-to-stop:
    post:
      operationId: checkStop
      tags: [Cluster]
      summary: Say whether reads and writes would continue without some nodes or zones
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/StopRequest"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/StopCheck"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/cluster/finalize-upgrade:
    post:
      operationId: finalizeUpgrade
      tags: [Cluster]
      summary: Raise the cluster version to the highest that the nodes support
      x-scope: admin
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/ClusterVersion"}}}}
        "409": {description: "A node has not started with the newest release.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/partitions:
    post:
      operationId: setPartitionCount
      tags: [Cluster]
      summary: Add partitions until there are count
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PartitionCount"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/PartitionCount"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/partitions/{id}/recover:
    post:
      operationId: recoverPartition
      tags: [Cluster]
      summary: Re-form a partition after attested losses, or discard records that are damaged in every copy
      x-scope: admin
      parameters:
        - {$ref: "#/components/parameters/ID"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Recovery"}}}}
        "409": {description: "A node is down and not attested, a repair is in progress, or the partition needs no recovery.", content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/compact:
    post:
      operationId: requestCompaction
      tags: [Cluster]
      summary: Regroup every acknowledged record now, close the open window and merge its runs
      x-scope: admin
      responses:
        "202": {description: "The work has finished when `pending_compaction_bytes` is 0 on every node.", content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/routing:
    get:
      operationId: getRouting
      tags: [Cluster]
      summary: Get the likely leader of each range of ingest slots
      x-scope: ingest
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Routing"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ledger:
    get:
      operationId: getLedger
      tags: [Cluster]
      summary: Show whether the newest backup of the ledger lacks erasures
      x-scope: admin
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Ledger"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ledger/backup:
    get:
      operationId: exportLedger
      tags: [Cluster]
      summary: Download a new backup of the ledger
      description: The parameters describe a backup that this one is to replace. The response is 409 if the cluster lacks any of its entries. Without `id`, only tombstones and rules are compared.
      parameters:
        - {name: id, in: query, schema: {type: string}}
        - {name: ledger_id, in: query, schema: {type: string}}
        - {name: sequence, in: query, schema: {type: integer, format: int64}}
        - {name: head_digest, in: query, schema: {type: string}}
      x-scope: admin
      responses:
        "200": {description: OK, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ledger/backup/confirm:
    post:
      operationId: confirmLedgerBackup
      tags: [Cluster]
      summary: Record that a backup is stored, given the fields of its header
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/LedgerBackup"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Ledger"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/ledger/fresh-start:
    post:
      operationId: declareFreshStart
      tags: [Cluster]
      summary: Give up every lost ledger and accept its senders, for ever
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/FreshStart"}}}}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/FreshStart"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tokens:
    post:
      operationId: createToken
      tags: [Access]
      summary: Create a token
      x-scope: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/TokenRequest"}}}}
      responses:
        "201": {description: Created, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: listTokens
      tags: [Access]
      summary: List the tokens that the cluster created or revoked
      x-scope: admin
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/TokenList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/tokens/{id}:
    delete:
      operationId: revokeToken
      tags: [Access]
      summary: Revoke a token
      x-scope: admin
      parameters:
        - {$ref: "#/components/parameters/ID"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: {$ref: "#/components/responses/Error"}
  /api/v1/audit:
    get:
      operationId: listAuditEvents
      tags: [Access]
      summary: List the audit log, newest first
      x-scope: admin
      parameters:
        - {name: action, in: query, schema: {type: string}}
        - {name: target, in: query, schema: {type: string}}
        - {$ref: "#/components/parameters/Cursor"}
        - {$ref: "#/components/parameters/Limit"}
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/AuditList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /healthz:
    get:
      operationId: checkLiveness
      tags: [Probes]
      summary: Check that the process runs
      x-scope: none
      security: []
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: checkReadiness
      tags: [Probes]
      summary: Check that the node serves
      x-scope: none
      security: []
      responses:
        "200": {description: OK, content: {application/json: {schema: {$ref: "#/components/schemas/Probe"}}}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      tags: [Probes]
      summary: Get the Prometheus metrics of the node
      x-scope: none
      security: []
      responses:
        "200": {description: OK, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    ErasureState: {name: state, in: query, schema: {type: string, enum: [blocked, completed]}}
    ErasureReference: {name: reference, in: query, description: "The whole reference. If no erasure has exactly this one, any letter case matches.", schema: {type: string}}
    ErasureSearch: {name: search, in: query, description: "A part of the reference, whatever the letter case and the punctuation.", schema: {type: string}}
    ErasureStart: {name: start, in: query, description: "The earliest time of the request.", schema: {type: string, format: date-time}}
    ErasureEnd: {name: end, in: query, description: "The exclusive end of the times of the request.", schema: {type: string, format: date-time}}
    ID: {name: id, in: path, required: true, schema: {type: string}}
    Cursor: {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: "A repeated request files nothing, and its response has the header `Idempotent-Replayed: true`."
      schema: {type: string}
  responses:
    Error:
      description: A 503 has Retry-After and may be retried. No message repeats the value of a subject.
      content: {application/json: {schema: {$ref: "#/components/schemas/ErrorResponse"}}}
    Part:
      description: The file, or the requested range of it.
      content:
        application/vnd.apache.parquet: {schema: {type: string, format: binary}}
        application/jsonl: {schema: {type: string, format: binary}}
  schemas:
    Error:
      type: object
      required: [code, message]
      properties:
        code: {type: string, enum: [invalid_argument, unauthenticated, permission_denied, not_found, method_not_allowed, conflict, gone, too_large, unsupported_media_type, limit_exceeded, unavailable]}
        message: {type: string}
    ErrorResponse:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/Error"}
    Subject:
      type: object
      required: [key, value]
      properties:
        key: {type: string, description: "A subject key or an alias, such as user.id."}
        value: {oneOf: [{type: string}, {type: integer}]}
    ErasureRequest:
      type: object
      required: [subjects]
      properties:
        subjects: {type: array, items: {$ref: "#/components/schemas/Subject"}, description: "1 to 1,000 identifiers."}
        reference: {type: string, description: "A case number. It is kept in clear text, so one that looks like an identifier of a person is refused."}
        allow_new_key: {type: boolean, description: "Makes each unknown key a subject key, permanently. It needs the scope admin. Field names and keys that identify no single person are always refused."}
        literal: {type: boolean, description: "Accepts a value that looks like a placeholder, such as null, or like a list, and after a restore one that does not fit its value_pattern."}
        idempotency_key: {type: string}
    ErasureFileRequest:
      type: object
      required: [content]
      properties:
        content: {type: string, format: byte, description: "The file in base64: at most 16 MiB and 250,000 rows."}
        columns: {type: object, additionalProperties: {type: string}, description: "Maps a column name to a subject key, reference or ignore."}
        default_key: {type: string, description: "Permits content without a header: each line has a value of this key, optionally followed by a tab and a reference. It is also the key of a column with a title such as Rider ID."}
        ignore_other_columns: {type: boolean}
        reference: {type: string, description: "For the rows that have none."}
        literal: {type: boolean}
        allow_new_key: {type: boolean}
        dry_run: {type: boolean, description: "Files nothing."}
        count_matches: {type: boolean, description: "Sets match_count and linked_count. It needs dry_run and the scope query."}
        find_related: {type: boolean, description: "Sets related. It needs count_matches."}
        additional_subjects: {type: object, additionalProperties: {type: array, items: {$ref: "#/components/schemas/Subject"}}, description: "Maps a line number to further subjects of its erasure. A row that was filed with them is not filed again without them."}
        offset: {type: integer, format: int64, description: "The index of the first row to process."}
        limit: {type: integer, format: int64, description: "The number of rows to process, by default all that remain; at most 10,000."}
    ErasureFileResponse:
      type: object
      required: [row_count, notes, rows]
      properties:
        row_count: {type: integer, format: int64, description: "The rows of the whole file."}
        notes: {type: array, items: {type: string}, description: "What was skipped."}
        rows: {type: array, items: {$ref: "#/components/schemas/ErasureFileRow"}}
    ErasureFileRow:
      type: object
      required: [line, state]
      properties:
        line: {type: integer, format: int64}
        state: {type: string, enum: [refused, dry_run, blocked, completed]}
        id: {type: string}
        sequence: {type: integer, format: int64}
        replayed: {type: boolean}
        reference: {type: string}
        keys: {type: array, items: {type: string}}
        duplicate_of_line: {type: integer, format: int64, description: "An earlier line with the same content. Both share one erasure."}
        same_person_as_line: {type: integer, format: int64, description: "An earlier line that names the same person. Without duplicate_of_line, each has its own erasure."}
        match_count: {type: integer, format: int64}
        linked_count: {type: integer, format: int64, description: "The other records that the erasure would remove with their traces."}
        linked_count_is_lower_bound: {type: boolean}
        linked_count_is_estimate: {type: boolean, description: "Set with linked_count_is_lower_bound if the links were not read. The counts can then also be too high."}
        mention_count: {type: integer, format: int64, description: "The matching records in which no subject is an identity. A lower bound if linked_count is one."}
        kept_shared_trace_count: {type: integer, format: int64, description: "The traces that would keep records because they name more than 8 people. A lower bound if linked_count is one."}
        undeclared_keys: {type: array, items: {type: string}, description: "Up to 32 attribute keys that hold the value of a subject and are no subject key."}
        undeclared_keys_are_partial: {type: boolean, description: "The search has read only the traces of the subjects and a sample."}
        erased_by: {type: string, description: "In a dry run, the erasure since which all subjects of the row are erased."}
        related: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/RelatedIdentifier"}, description: "The other identifiers in the attributes of the matching records, most frequent first."}
        omitted_related_count: {type: integer, format: int64}
        error: {type: string}
    RelatedIdentifier:
      type: object
      required: [key, value, other_record_count, sharing]
      properties:
        key: {type: string}
        value: {type: string}
        attribute: {type: string, description: "The key of an attribute that has the identifier without saying that it is the person's, such as driver.email."}
        other_record_count: {type: integer, format: int64, description: "Its records that name no subject of the row."}
        sharing: {type: string, enum: [none, others, unknown], description: "none if a record of a rider service ties it to the person and no record to someone else, others if it occurs with someone else, and otherwise unknown."}
        undeclared_services: {type: array, maxItems: 5, items: {type: string}, description: "The services that tie it to the person, if sharing is unknown only because none is a rider service."}
    RiderService:
      type: object
      required: [name, declared_at]
      properties:
        name: {type: string}
        declared_at: {type: string, format: date-time}
    RiderServiceList:
      type: object
      required: [services]
      properties:
        services: {type: array, maxItems: 10000, items: {$ref: "#/components/schemas/RiderService"}}
    NameDigest:
      type: string
      pattern: "^[0-9a-f]{16}$"
      description: The keyed digest of a service name or token name, as in metric labels. It is all zeros for the records without a service.name.
    RecordRates:
      type: object
      required: [stored, duplicate, erased, dropped, malformed]
      properties:
        stored: {type: number}
        duplicate: {type: number, description: "In retries of stored batches."}
        erased: {type: number}
        dropped: {type: number, description: "By a service drop."}
        malformed: {type: number, description: "Always 0 for a service."}
    RequestRates:
      type: object
      required: [accepted, limited, unavailable, invalid]
      properties:
        accepted: {type: number}
        limited: {type: number, description: "503 because of a token limit."}
        unavailable: {type: number, description: "503 for any other cause."}
        invalid: {type: number, description: "400, 409, 413 or 415."}
    ServiceTraffic:
      type: object
      required: [name, records_per_second]
      properties:
        digest: {$ref: "#/components/schemas/NameDigest"}
        name: {type: string, description: "Empty if it is longer than 256 bytes or may hold an erased subject."}
        records_per_second: {$ref: "#/components/schemas/RecordRates"}
    TokenTraffic:
      type: object
      required: [name, records_per_second, requests_per_second, bytes_per_second]
      properties:
        digest: {$ref: "#/components/schemas/NameDigest"}
        name: {type: string}
        records_per_second: {$ref: "#/components/schemas/RecordRates"}
        requests_per_second: {$ref: "#/components/schemas/RequestRates"}
        bytes_per_second: {type: number, description: "Of the accepted requests, decompressed."}
    IngestTraffic:
      type: object
      description: The heaviest come first. other_services and other_tokens are the sums of those that are not listed, and have no digest.
      required: [services, tokens, other_services, other_tokens, missing_node_count]
      properties:
        services: {type: array, items: {$ref: "#/components/schemas/ServiceTraffic"}}
        tokens: {type: array, items: {$ref: "#/components/schemas/TokenTraffic"}}
        other_services: {$ref: "#/components/schemas/ServiceTraffic"}
        other_tokens: {$ref: "#/components/schemas/TokenTraffic"}
        missing_node_count: {type: integer, description: "Nodes that are down or have not responded. The rates lack theirs."}
    TokenLimitRequest:
      type: object
      required: [name, records_per_second]
      properties:
        name: {type: string, maxLength: 64}
        records_per_second: {type: integer, minimum: 1, maximum: 1000000000}
    TokenLimit:
      type: object
      required: [digest, name, records_per_second, set_by, set_at]
      properties:
        digest: {$ref: "#/components/schemas/NameDigest"}
        name: {type: string}
        records_per_second: {type: integer}
        set_by: {type: string}
        set_at: {type: string, format: date-time}
    ServiceDropRequest:
      type: object
      description: It has exactly one member.
      properties:
        name: {type: string, description: "An exact value of service.name. One that starts or ends with a space or an invisible character is a 400: give its digest."}
        digest: {$ref: "#/components/schemas/NameDigest"}
    ServiceDrop:
      type: object
      required: [digest, name, set_by, set_at]
      properties:
        digest: {$ref: "#/components/schemas/NameDigest"}
        name: {type: string, description: "It is never stored. Empty if no running node knows it, or if it may hold an erased subject."}
        set_by: {type: string}
        set_at: {type: string, format: date-time}
    IngestRules:
      type: object
      required: [token_limits, service_drops]
      properties:
        token_limits: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/TokenLimit"}}
        service_drops: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/ServiceDrop"}}
    LookupRequest:
      type: object
      required: [subjects]
      properties:
        subjects: {type: array, items: {$ref: "#/components/schemas/Subject"}, description: "1 to 1,000 identifiers."}
    LookupResponse:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/SubjectErasures"}, description: "One for each subject, in order."}
    SubjectErasures:
      type: object
      required: [is_erased, erasures]
      properties:
        is_erased: {type: boolean, description: "It can be true without erasures, if the ledger was lost and its tombstones were not."}
        erasures: {type: array, maxItems: 100, items: {$ref: "#/components/schemas/Erasure"}, description: "Oldest first."}
    ErasureSummary:
      type: object
      required: [erasure_count, completed_count, without_records_count, removed_record_count, removed_record_count_is_lower_bound, median_completion_seconds, max_completion_seconds]
      properties:
        erasure_count: {type: integer, format: int64}
        completed_count: {type: integer, format: int64}
        without_records_count: {type: integer, format: int64, description: "The completed erasures that removed no record."}
        removed_record_count: {type: integer, format: int64}
        removed_record_count_is_lower_bound: {type: boolean}
        median_completion_seconds: {type: number}
        max_completion_seconds: {type: number}
        oldest_blocked_at: {type: string, format: date-time}
    Erasure:
      type: object
      required: [id, sequence, reference, state, requested_at, completed_at, reason, needs_operator, blockers, blocker_count]
      properties:
        id: {type: string}
        sequence: {type: integer, format: int64}
        reference: {type: string}
        state: {type: string, enum: [blocked, completed], description: "It never goes back."}
        requested_at: {type: string, format: date-time}
        completed_at: {type: string, format: date-time, nullable: true}
        removed_record_count: {type: integer, format: int64, description: "The stored records, matching and linked, that the erasure had removed at its completion. Absent until then, and if the number is unknown. 0 is always exact."}
        removed_record_count_is_lower_bound: {type: boolean}
        kept_shared_trace_count: {type: integer, format: int64, description: "The traces that named a subject and kept records because they name more than 8 people. Absent if 0."}
        reason: {type: string}
        needs_operator: {type: boolean}
        blockers: {type: array, items: {$ref: "#/components/schemas/Blocker"}, description: "The most urgent of the blocker_count consumers that have not acknowledged."}
        blocker_count: {type: integer, format: int64}
        progress: {type: object, additionalProperties: {$ref: "#/components/schemas/ConsumerProgress"}, description: "By kind of consumer, in a response with one blocked status."}
        replayed: {type: boolean, description: "In a batch, set if an earlier request filed the erasure."}
    Blocker:
      type: object
      required: [consumer, node, node_id, partition, cause, since, action]
      properties:
        consumer: {type: string, enum: [log_replica, spill, storage_replica, index, export, reader]}
        node: {type: string}
        node_id: {type: string}
        partition: {type: integer, format: int64, nullable: true}
        cause: {type: string, enum: [ledger_missing, unreachable, replaced, quarantined, disk_full, io_error, corrupt, diverged, no_leader, links_unreadable, link_backlog, recovering, rule_backfill, discovery, lagging, scrubbing, in_progress]}
        since: {type: string, format: date-time}
        action: {type: string}
        backfill: {$ref: "#/components/schemas/BackfillProgress"}
    BackfillProgress:
      type: object
      description: The scan of all segments of one node under new matching rules.
      required: [scanned_bytes, remaining_bytes]
      properties:
        scanned_bytes: {type: integer, format: int64, description: "Starts at 0 when the node restarts."}
        remaining_bytes: {type: integer, format: int64}
        estimated_remaining_seconds: {type: integer, format: int64, description: "Absent before the first progress, and after a minute without any."}
    ConsumerProgress:
      type: object
      required: [acknowledged_count, consumer_count]
      properties:
        acknowledged_count: {type: integer, format: int64}
        consumer_count: {type: integer, format: int64}
    ErasureList:
      type: object
      required: [erasures, next_cursor]
      properties:
        erasures: {type: array, items: {$ref: "#/components/schemas/Erasure"}}
        next_cursor: {type: string, nullable: true, description: "Null on the last page. An earlier page can be short or empty."}
    ErasureBatchRequest:
      type: object
      required: [requests]
      properties:
        requests: {type: array, items: {$ref: "#/components/schemas/ErasureRequest"}}
    ErasureBatchResponse:
      type: object
      required: [results]
      properties:
        results: {type: array, items: {$ref: "#/components/schemas/ErasureResult"}}
    ErasureResult: {oneOf: [{$ref: "#/components/schemas/Erasure"}, {$ref: "#/components/schemas/ErrorResponse"}]}
    ErasureDrops:
      type: object
      required: [dropped_record_count, services]
      properties:
        dropped_record_count: {type: integer, format: int64}
        services: {type: array, items: {$ref: "#/components/schemas/ServiceDrops"}, description: "Largest first."}
        earlier_erasures: {type: array, items: {type: string}, description: "The erasures that had erased one of its subjects before, and count those drops."}
    ServiceDrops:
      type: object
      required: [service_name, dropped_record_count]
      properties:
        service_name: {type: string, description: "Empty for the services without a name, or whose name is unknown or may hold an erased subject."}
        dropped_record_count: {type: integer, format: int64}
        last_dropped_at: {type: string, format: date-time}
    SignedReceipt:
      type: object
      required: [receipt, algorithm, public_key, signature]
      properties:
        receipt: {$ref: "#/components/schemas/Receipt"}
        algorithm: {type: string, enum: [ed25519]}
        public_key: {type: string, format: byte}
        signature: {type: string, format: byte}
    Receipt:
      type: object
      required: [version, erasure_id, sequence, reference, requested_at, completed_at, subject_keys, subject_count, rule_version, consumers, attested_disks, downloaded_exports]
      properties:
        version: {type: integer, format: int64}
        erasure_id: {type: string}
        sequence: {type: integer, format: int64}
        reference: {type: string}
        requested_at: {type: string, format: date-time}
        completed_at: {type: string, format: date-time}
        subject_keys: {type: array, items: {type: string}}
        subject_count: {type: integer, format: int64}
        removed_record_count: {type: integer, format: int64, description: "The stored records, matching and linked, that the erasure had removed at its completion. Absent until then, and if the number is unknown. 0 is always exact."}
        removed_record_count_is_lower_bound: {type: boolean}
        kept_shared_trace_count: {type: integer, format: int64, description: "The traces that named a subject and kept records because they name more than 8 people. Absent if 0."}
        rule_version: {type: integer, format: int64}
        consumers: {type: object, additionalProperties: {type: integer, format: int64}}
        attested_disks: {type: array, items: {$ref: "#/components/schemas/AttestedDisk"}}
        downloaded_exports: {type: array, items: {$ref: "#/components/schemas/DownloadedExport"}}
        unchecked_exports: {type: array, items: {$ref: "#/components/schemas/DownloadedExport"}}
        linked_since: {type: string, format: date-time, description: "Linked records that arrived after this time were erased too."}
        downloads_lost_at: {type: string, format: date-time, description: "Follows a loss of the records of downloads. Both lists of exports may lack a download before it."}
        links_lost_at: {type: string, format: date-time, description: "The last event that may have lost links. Linked records that arrived before it may have stayed."}
        controllers_recovered_at: {type: string, format: date-time, description: "Follows the last recovery or rollback of the controllers, or restore of a backup. A node that only the earlier controllers knew may have kept records."}
        late_links: {type: string, description: "What happens to records that are linked after the completion."}
    AttestedDisk:
      type: object
      required: [node_id, node, attested_by, attested_at]
      properties:
        node_id: {type: string}
        node: {type: string}
        attested_by: {type: string}
        attested_at: {type: string, format: date-time}
        fate: {type: string, enum: [destroyed, lost, stolen], description: "Absent in an attestation of release 0.1.0, which means destroyed."}
        was_encrypted: {type: boolean}
        confirmation: {type: string, description: "The response of the machine check that made the attestation. Absent if a person made it."}
    DownloadedExport:
      type: object
      required: [export_id, downloaded_at, caller]
      properties:
        export_id: {type: string}
        downloaded_at: {type: string, format: date-time}
        caller: {type: string}
    ReceiptKey:
      type: object
      required: [algorithm, public_key]
      properties:
        algorithm: {type: string, enum: [ed25519]}
        public_key: {type: string, format: byte}
    Rules:
      type: object
      properties:
        keys: {type: array, items: {$ref: "#/components/schemas/KeyRule"}}
        markers: {type: array, items: {$ref: "#/components/schemas/Marker"}}
        exempt_keys: {type: array, items: {type: string}, description: "Attribute keys in whose values later erasures do not match a value without its key."}
        rematch_version: {type: integer, format: int64, description: "The rule change after which stored records were matched again for erasures from a backup or a recovery, if any. Ignored in a request."}
        upgrade:
          type: object
          description: "The rule change that brought the current matcher to older data, if any. Ignored in a request."
          properties:
            version: {type: integer, format: int64}
            erased_keys: {type: array, items: {type: string}}
        other_party_keys: {type: array, items: {type: string}, description: "Subject keys, such as driver.id, whose records are not erased through their trace."}
        version: {type: integer, format: int64, description: "Ignored in a request."}
        backfilled_version: {type: integer, format: int64, description: "Ignored in a request."}
    KeyRule:
      type: object
      required: [key]
      properties:
        key: {type: string}
        aliases: {type: array, items: {type: string}}
        value_pattern: {type: string, description: An RE2 expression for the whole of each ID. A further one is an alternative.}
    Marker:
      type: object
      required: [key, kind, text]
      properties:
        key: {type: string}
        kind: {type: string, enum: [after, prefix]}
        text: {type: string}
    Signal: {type: string, enum: [traces, logs, metrics]}
    Filter:
      type: object
      required: [key, op]
      properties:
        key: {type: string, description: "A field, else an attribute of the record, else one of its resource, else any other value that the record displays. A key with a leading dot is a path in the flat record."}
        op: {type: string, enum: [eq, ne, lt, le, gt, ge, contains, not_contains, regex, not_regex, exists, not_exists]}
        value: {oneOf: [{type: string}, {type: number}, {type: boolean}]}
    QueryRequest:
      type: object
      required: [signal]
      properties:
        signal: {$ref: "#/components/schemas/Signal"}
        start: {type: string, format: date-time, description: "Inclusive event time. Unbounded if absent."}
        end: {type: string, format: date-time, description: "Exclusive event time. Unbounded if absent."}
        filters: {type: array, items: {$ref: "#/components/schemas/Filter"}, description: "All must match."}
        limit: {type: integer, format: int64, description: "1 to 10,000. The default is 100."}
        cursor: {type: string, nullable: true}
        allow_partial: {type: boolean, description: "Respond without the records that cannot be read."}
        partial_timeout: {type: string, description: "How long allow_partial waits for storage, up to 25s. The default is 5s."}
        order: {type: string, enum: [newest, oldest, slowest], description: "The default is newest. Only spans have slowest."}
    QueryResponse:
      type: object
      required: [records, next_cursor, partial]
      properties:
        records: {type: array, items: {$ref: "#/components/schemas/Record"}}
        next_cursor: {type: string, nullable: true, description: "Null on the last page. An earlier page can be short or empty."}
        partial: {type: boolean}
        missing_partitions: {type: array, items: {type: integer, format: int64}}
        missing_shards: {type: array, maxItems: 1000, items: {type: string}, description: "Unreadable shards. With one, missing_partitions lists every partition."}
    Record:
      type: object
      description: One span, log record or data point. reference/records.md lists the fields of each signal.
      additionalProperties: true
      required: [time, attributes, resource]
      properties:
        time: {type: string, format: date-time}
        attributes: {type: object, additionalProperties: true}
        resource: {type: object, additionalProperties: true}
    CountRequest:
      type: object
      required: [signal]
      properties:
        signal: {$ref: "#/components/schemas/Signal"}
        start: {type: string, format: date-time, description: "Inclusive event time. Unbounded if absent."}
        end: {type: string, format: date-time, description: "Exclusive event time. Unbounded if absent."}
        filters: {type: array, items: {$ref: "#/components/schemas/Filter"}, description: "All must match."}
        allow_partial: {type: boolean}
        partial_timeout: {type: string, description: "How long allow_partial waits for storage, up to 25s. The default is 5s."}
        measure: {type: string, description: "A key, such as duration_ms, whose numbers each group describes in statistics."}
        group_by: {type: array, items: {type: string}}
        step: {type: string, description: "The width of a time bucket, such as 5m."}
    CountResponse:
      type: object
      required: [count, groups, partial]
      properties:
        count: {type: integer, format: int64}
        groups: {type: array, items: {$ref: "#/components/schemas/CountGroup"}}
        partial: {type: boolean}
        missing_partitions: {type: array, items: {type: integer, format: int64}}
        missing_shards: {type: array, maxItems: 1000, items: {type: string}, description: "Unreadable shards. With one, missing_partitions lists every partition."}
    CountGroup:
      type: object
      required: [keys, time, count]
      properties:
        keys: {type: object, additionalProperties: true, description: "The value of each key of group_by, or null."}
        time: {type: string, format: date-time, nullable: true}
        count: {type: integer, format: int64}
        statistics: {$ref: "#/components/schemas/Statistics"}
    Statistics:
      type: object
      description: The finite numbers under measure. The percentiles are within 1.6%.
      required: [count, min, max, sum, p50, p90, p95, p99]
      properties:
        count: {type: integer, format: int64}
        min: {type: number}
        max: {type: number}
        sum: {type: number, nullable: true, description: "Null if it exceeds the range of a double."}
        p50: {type: number}
        p90: {type: number}
        p95: {type: number}
        p99: {type: number}
    KeysResponse:
      type: object
      required: [attribute_keys, resource_keys, partial]
      properties:
        attribute_keys: {type: array, items: {type: string}}
        resource_keys: {type: array, items: {type: string}}
        partial: {type: boolean}
        missing_partitions: {type: array, items: {type: integer, format: int64}}
        missing_shards: {type: array, maxItems: 1000, items: {type: string}}
    Trace:
      type: object
      required: [resourceSpans]
      properties:
        resourceSpans: {type: array, items: {type: object, additionalProperties: true}}
        partial: {type: boolean}
        missing_partitions: {type: array, items: {type: integer, format: int64}}
        missing_shards: {type: array, maxItems: 1000, items: {type: string}}
    ExportRequest:
      type: object
      required: [signal]
      properties:
        signal: {$ref: "#/components/schemas/Signal"}
        start: {type: string, format: date-time, description: "Inclusive event time. Unbounded if absent."}
        end: {type: string, format: date-time, description: "Exclusive event time. Unbounded if absent."}
        filters: {type: array, items: {$ref: "#/components/schemas/Filter"}, description: "All must match."}
        format: {type: string, enum: [parquet, otlp_json], description: "The default is parquet."}
        rows_per_second: {type: integer, format: int64}
        rows_per_part: {type: integer, format: int64}
    Export:
      type: object
      required: [id, state, signal, format, node, created_at, expires_at, revision, withdrawn_revision_count, row_count, size_bytes, parts]
      properties:
        id: {type: string}
        state: {type: string, enum: [running, ready, failed, expired]}
        reason: {type: string}
        signal: {$ref: "#/components/schemas/Signal"}
        format: {type: string, enum: [parquet, otlp_json]}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        created_by: {type: string, description: "The name of the token."}
        is_deleted: {type: boolean, description: "Set if a DELETE expired it."}
        node: {type: string}
        created_at: {type: string, format: date-time}
        expires_at: {type: string, format: date-time}
        revision: {type: integer, format: int64}
        withdrawn_revision_count: {type: integer, format: int64}
        row_count: {type: integer, format: int64}
        estimated_row_count: {type: integer, format: int64}
        size_bytes: {type: integer, format: int64}
        parts: {type: array, items: {$ref: "#/components/schemas/ExportPart"}, description: "Empty unless state is ready."}
        withdrawn_downloads: {type: array, items: {$ref: "#/components/schemas/WithdrawnDownload"}, description: "The downloaded parts that erasures withdrew. It remains after the export has ended."}
        unchecked_downloads: {type: array, items: {$ref: "#/components/schemas/WithdrawnDownload"}, description: "Once the export has ended, the other downloaded parts, without withdrawn_at. Each may hold a person whose receipt names the export."}
    WithdrawnDownload:
      type: object
      required: [file_name, callers]
      properties:
        file_name: {type: string}
        callers: {type: array, items: {type: string}, description: "The names of the tokens that downloaded it."}
        withdrawn_at: {type: string, format: date-time}
    ExportPart:
      type: object
      required: [url, row_count, size_bytes, sha256]
      properties:
        url: {type: string}
        row_count: {type: integer, format: int64}
        size_bytes: {type: integer, format: int64}
        sha256: {type: string}
    ExportList:
      type: object
      required: [exports, next_cursor]
      properties:
        exports: {type: array, items: {$ref: "#/components/schemas/Export"}}
        next_cursor: {type: string, nullable: true, description: "Null on the last page. An earlier page can be short or empty."}
    Cluster:
      type: object
      required: [health, nodes, partitions, slots, erasure_sequence, completed_sequence, late_link_age_seconds, late_links_overdue, map_version, controller_leader, layout, cluster_version, settings]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        slots: {type: array, items: {$ref: "#/components/schemas/SlotRange"}}
        erasure_sequence: {type: integer, format: int64}
        completed_sequence: {type: integer, format: int64}
        late_link_age_seconds: {type: integer, format: int64, description: "How long records that a late arrival links to an erased subject may have waited for their removal."}
        late_links_overdue: {type: boolean, description: "True from two hours on."}
        map_version: {type: integer, format: int64}
        controller_leader: {type: string}
        layout: {$ref: "#/components/schemas/Layout"}
        health: {$ref: "#/components/schemas/Health"}
        ledger_missing: {type: boolean}
        cluster_version: {type: integer}
        settings: {$ref: "#/components/schemas/Settings"}
    StopRequest:
      type: object
      properties:
        nodes: {type: array, items: {type: string}, description: Names or IDs}
        zones: {type: array, items: {type: string}}
    StopCheck:
      type: object
      required: [is_safe, node_count, reasons]
      properties:
        is_safe: {type: boolean}
        node_count: {type: integer, description: The number of selected nodes}
        reasons: {type: array, items: {type: string}}
    ClusterVersion:
      type: object
      required: [cluster_version]
      properties:
        cluster_version: {type: integer}
    Settings:
      type: object
      description: The committed settings. Durations have the form of the configuration file, such as 720h.
      required: [retention, link_horizon, storage_copies, regroup_interval, regroup_delay, window, repair_delay]
      properties:
        retention: {type: string}
        link_horizon: {type: string}
        storage_copies: {type: integer}
        regroup_interval: {type: string}
        regroup_delay: {type: string}
        window: {type: string}
        repair_delay: {type: string}
    SettingsRequest:
      type: object
      description: At least one setting. The others keep their values.
      properties:
        retention: {type: string, description: "A positive duration in h, m or s, such as 720h."}
        link_horizon: {type: string}
        storage_copies: {type: integer, minimum: 2, maximum: 3}
        dry_run: {type: boolean}
        confirm: {type: boolean, description: "Required to lower a value."}
    SettingsChange:
      type: object
      required: [previous, settings, applied, needs_confirmation, max_expiring_record_count, description]
      properties:
        previous: {$ref: "#/components/schemas/Settings"}
        settings: {$ref: "#/components/schemas/Settings"}
        applied: {type: boolean}
        needs_confirmation: {type: boolean}
        max_expiring_record_count: {type: integer, format: int64, description: "Bounds the stored records that are older than a shorter retention. It counts whole windows."}
        uncounted_partition_count: {type: integer, description: "Partitions whose records that are not regrouped could not be counted."}
        description: {type: string}
    SettingDifference:
      type: object
      required: [name, file_value, cluster_value]
      properties:
        name: {type: string}
        file_value: {type: string, description: "For matching, a digest."}
        cluster_value: {type: string}
    Health:
      type: object
      required: [data, writes, configuration]
      properties:
        configuration: {$ref: "#/components/schemas/Condition"}
        data: {$ref: "#/components/schemas/Condition"}
        writes: {$ref: "#/components/schemas/Condition"}
    Condition:
      type: object
      required: [state, description]
      properties:
        state: {type: string, enum: [safe, degraded, unavailable, lost, accepted, partly_refused, refused, consistent, differs, pending], description: "The first four are those of data, and the last three those of configuration."}
        description: {type: string}
    Layout:
      type: object
      description: The regrouped records. Sizes are those of one copy.
      required: [version, committed_round, window_count, shard_count, size_bytes, under_replicated_shard_count, under_replicated_bytes, unreadable_shard_count, lost_shard_count, windows]
      properties:
        version: {type: integer, format: int64}
        committed_round: {type: integer, format: int64}
        window_count: {type: integer, format: int64}
        shard_count: {type: integer, format: int64}
        size_bytes: {type: integer, format: int64}
        under_replicated_shard_count: {type: integer, format: int64}
        under_replicated_bytes: {type: integer, format: int64}
        unreadable_shard_count: {type: integer, format: int64}
        lost_shard_count: {type: integer, format: int64}
        windows: {type: array, items: {$ref: "#/components/schemas/Window"}, description: "The 5 newest, and up to 20 older ones with under-replicated or lost shards."}
    Window:
      type: object
      required: [id, oldest_arrival, newest_arrival, shard_count, size_bytes, under_replicated_shard_count, under_replicated_bytes, unreadable_shard_count, lost_shard_count, open, links_expired, record_count]
      properties:
        id: {type: integer, format: int64}
        oldest_arrival: {type: string, format: date-time}
        newest_arrival: {type: string, format: date-time}
        shard_count: {type: integer, format: int64}
        size_bytes: {type: integer, format: int64}
        under_replicated_shard_count: {type: integer, format: int64}
        under_replicated_bytes: {type: integer, format: int64}
        unreadable_shard_count: {type: integer, format: int64}
        lost_shard_count: {type: integer, format: int64}
        open: {type: boolean}
        links_expired: {type: boolean}
        record_count: {type: integer, format: int64, description: "Includes the records that were erased after they were regrouped."}
    WindowLoss:
      type: object
      required: [id, oldest_arrival, newest_arrival]
      properties:
        id: {type: integer, format: int64}
        oldest_arrival: {type: string, format: date-time}
        newest_arrival: {type: string, format: date-time}
        lost_shard_count: {type: integer, format: int64}
        estimated_lost_record_count: {type: integer, format: int64}
        damaged_shard_count: {type: integer, format: int64}
        max_damaged_record_count: {type: integer, format: int64}
        links_lost: {type: boolean}
    Node:
      type: object
      required: [id, name, roles, state, zone, http_url, grpc_address, spill_bytes, pending_compaction_bytes, stored_bytes, disk_available_bytes, cpu_seconds]
      properties:
        id: {type: string, description: "Names one data directory."}
        name: {type: string}
        roles: {type: array, items: {type: string, enum: [controller, collector, storage, query]}}
        state: {type: string, enum: [up, down, recovering, draining, decommissioned]}
        zone: {type: string}
        http_url: {type: string}
        grpc_address: {type: string}
        spill_bytes: {type: integer, format: int64}
        pending_compaction_bytes: {type: integer, format: int64}
        stored_bytes: {type: integer, format: int64}
        disk_available_bytes: {type: integer, format: int64}
        cpu_seconds: {type: number}
        ingest_refusal: {type: string, description: "Why the partitions that the node leads refuse batches."}
        write_error: {type: string, description: "The error of a write to the disk that has been failing for over 3 s, or has not returned for 10 s."}
        control_voter: {type: boolean}
        build: {type: string, description: "The release of the last start."}
        min_cluster_version: {type: integer}
        max_cluster_version: {type: integer}
        differing_settings: {type: array, items: {$ref: "#/components/schemas/SettingDifference"}, description: "Where the file of the last start differs from the cluster."}
        replaced: {type: boolean}
        quarantined: {type: boolean}
    Partition:
      type: object
      required: [id, leader, log_replicas, storage_replicas, regrouped_through_offset, under_replicated]
      properties:
        id: {type: integer, format: int64}
        leader: {type: string, description: "The name of a node, or empty."}
        log_replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        storage_replicas: {type: array, items: {$ref: "#/components/schemas/Replica"}}
        lost_batches:
          type: array
          description: The offsets of which recoveries have left no record. The retry of such a batch is stored again.
          items: {type: object, required: [after, through], properties: {after: {type: integer, format: int64}, through: {type: integer, format: int64}}}
        regrouped_through_offset: {type: integer, format: int64}
        under_replicated: {type: boolean, description: "Covers the shards too, once the partition has records in them."}
        unreadable: {type: boolean, description: "Set if no active storage replica is on a node that is up, or such a shard is unreadable."}
        ingest_refusal: {type: string, description: "Names a follower without space, or another partition, that makes the leader refuse batches."}
        recoveries: {type: array, items: {$ref: "#/components/schemas/Recovery"}}
    Replica:
      type: object
      required: [node, node_id, state, offset]
      properties:
        node: {type: string}
        node_id: {type: string}
        state: {type: string, enum: [joining, active, leaving, destroying]}
        offset: {type: integer, format: int64}
        failure: {type: string}
        corrupt: {type: boolean, description: A segment is damaged or missing.}
    SlotRange:
      type: object
      required: [first, last, partition]
      properties:
        first: {type: integer, format: int64}
        last: {type: integer, format: int64}
        partition: {type: integer, format: int64}
        moving_from: {type: integer, format: int64}
    DecommissionRequest:
      type: object
      properties:
        disk_destroyed: {type: boolean, description: "Short for the disk_fate destroyed."}
        disk_fate: {type: string, enum: [destroyed, lost, stolen]}
        disk_encrypted: {type: boolean, description: "Required for a disk that is lost or stolen."}
        attested_by: {type: string, description: "Receipts cite it."}
    PartitionCount:
      type: object
      required: [count]
      properties:
        count: {type: integer, format: int64}
    Recovery:
      type: object
      required: [partition, time, description]
      properties:
        partition: {type: integer, format: int64}
        time: {type: string, format: date-time}
        seed: {type: string}
        may_be_lost_after_offset: {type: integer, format: int64}
        idempotency_records_lost: {type: boolean}
        window_losses: {type: array, items: {$ref: "#/components/schemas/WindowLoss"}, description: "Regrouped records, which belong to all partitions."}
        lost_after_offset: {type: integer, format: int64}
        lost_through_offset: {type: integer, format: int64}
        damaged_ranges:
          type: array
          description: The segments whose unreadable records are destroyed.
          items:
            type: object
            required: [after_offset, through_offset]
            properties:
              after_offset: {type: integer, format: int64}
              through_offset: {type: integer, format: int64}
              max_lost_record_count: {type: integer, format: int64, description: Absent if no copy states how many records the segment had.}
        description: {type: string}
    Routing:
      type: object
      required: [version, ranges]
      properties:
        version: {type: integer, format: int64}
        ranges: {type: array, items: {$ref: "#/components/schemas/RoutingRange"}}
    RoutingRange:
      type: object
      required: [first_slot, last_slot, partition, http_url, grpc_address]
      properties:
        first_slot: {type: integer, format: int64}
        last_slot: {type: integer, format: int64}
        partition: {type: integer, format: int64}
        http_url: {type: string}
        grpc_address: {type: string}
    Scope: {type: string, enum: [ingest, query, export, erase, admin]}
    LedgerBackup:
      type: object
      required: [id, ledger_id, created_at, sequence, head_digest, last_erasure_at]
      properties:
        id: {type: string}
        ledger_id: {type: string}
        created_at: {type: string, format: date-time}
        sequence: {type: integer, format: int64}
        head_digest: {type: string}
        last_erasure_at: {type: string, format: date-time, nullable: true}
    Ledger:
      type: object
      required: [ledger_id, sequence, missing, oldest_unsaved_erasure_at]
      properties:
        ledger_id: {type: string}
        sequence: {type: integer, format: int64}
        missing: {type: boolean, description: The cluster formed again without its ledger and refuses every batch.}
        last_backup: {$ref: "#/components/schemas/LedgerBackup"}
        oldest_unsaved_erasure_at: {type: string, format: date-time, nullable: true}
    FreshStart:
      type: object
      required: [declared_by]
      properties:
        declared_by: {type: string, maxLength: 256}
    TokenRequest:
      type: object
      required: [name, scopes]
      properties:
        name: {type: string}
        scopes: {type: array, items: {$ref: "#/components/schemas/Scope"}}
        lifetime: {type: string, description: "A duration such as 720h. Unlimited if absent."}
    Token:
      type: object
      required: [id, name, scopes]
      properties:
        id: {type: string}
        name: {type: string, description: "Empty for a revoked token that the cluster did not create."}
        scopes: {type: array, items: {$ref: "#/components/schemas/Scope"}, nullable: true}
        expires_at: {type: string, format: date-time}
        created_at: {type: string, format: date-time}
        created_by: {type: string}
        revoked_at: {type: string, format: date-time}
        revoked_by: {type: string}
        signer_id: {type: string, description: "A fingerprint of the key that signed the token."}
        state: {type: string, enum: [valid, expired, revoked, previous_secret, secret_changed, unverified], description: "Only in a listing."}
        token: {type: string, description: "Only in the response that creates it."}
    TokenList:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    AuditEvent:
      type: object
      required: [sequence, time, action, caller, target]
      properties:
        sequence: {type: integer, format: int64}
        time: {type: string, format: date-time}
        action: {type: string, description: "Such as erasure.request or export.download."}
        caller: {type: string}
        target: {type: string}
        details: {type: object, additionalProperties: {type: string}}
    AuditList:
      type: object
      required: [events, next_cursor]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/AuditEvent"}}
        next_cursor: {type: string, nullable: true, description: "Null on the last page. An earlier page can be short or empty."}
    Probe:
      type: object
      required: [status]
      properties:
        status: {type: string, enum: [ok]}
