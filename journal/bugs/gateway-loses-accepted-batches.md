# The shipped gateway lost batches after its 200

**Found by** an independent tester (a model), with a real Collector. The 401 was a stated limit.

| Trigger | Cause | Fix | Test in `test/otel` |
|---|---|---|---|
| SIGTERM or SIGKILL during a start lost up to 10 batches of each signal | The Collector deletes the batches in flight before it appends them again | [`rewind-queue`](../decisions/gateway-queue-rewind.md) leaves it none | `TestGatewayKeepsItsQueueAcrossAnInterruptedStart`, `TestRewind*` |
| A request of 260,000 short logs | The node returned 413, on which the Collector discards | The exporter splits requests into 8,192 records ([later 32,768](gateway-splits-ordinary-requests.md)). With `min_size: 0` it never merges, so a part has the same bytes after a crash | `TestGatewaySplitsARequestAboveTheRecordLimit` |
| An expired or revoked token emptied the queue | The Collector discards on 401 and 403 | `gateway.yaml` sends `Tombline-Retry-Denied`, and a node then returns 503. The refusal is still counted and logged | `TestGatewayKeepsItsQueueWhileItsTokenIsRefused` |

**Rejected.** Refusing large requests at the receiver: its only limit is in bytes, and a record can have 2, so it would have to be 500 KB. Splitting by bytes: the Collector drops a record that exceeds the size of a part. A 503 for every refused token: an SDK with a wrong token would no longer report a permanent error. A 503 for a 413: ten such batches would block a signal for ever.

**What remains.** A part of 8,192 records can still exceed a limit: over 512 subjects in each record, a resource above 1 MiB, or a scope above 8 KiB with a metric for each point. The Collector splits by one measure only (`TestGatewaySplitsARequestWithALargeResource`). [The node now splits](../decisions/split-at-the-node.md). [Other files that fill the disk](gateway-fills-its-disk.md) still lose batches.

**Cost.** A request above 8,192 records is no longer stored atomically. One that was in flight during the change of the configuration, and that a node had already stored, is stored again.
