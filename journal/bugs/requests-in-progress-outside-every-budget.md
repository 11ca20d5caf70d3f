# Connections within requests took a node beyond 1 GiB

**Found by** the author of [the limit on connections](idle-connections-outside-every-budget.md), who listed it as a known issue.

**Symptom.** 1,000 connections that stayed in 20,000 header lines took a node to 1,683 MiB, and 1,000 gRPC connections with 256 open calls each to 1,781 MiB. They now take 139 and 154 MiB. By reading, each gRPC connection could also hold 2 MiB of unread data, and each waiting query its decoded body.

**Cause.** A connection is charged its idle size. The other limits applied to one connection, or ended when a body was decoded.

**Fix.** Each has a budget of the node, from which a usual request is exempt, so probes and erasure requests pass.

| Memory | Beyond its budget |
|---|---|
| An HTTP head, until the response is sent | 503, and the connection closes |
| A gRPC call with its headers | `UNAVAILABLE` ([at first `REFUSED_STREAM`](refused-grpc-call-became-a-permanent-error.md)), unless it is the only call of its connection |
| Unread gRPC data | The connection is not read until its handlers have consumed what it holds |
| A JSON or form body of up to 1 MiB, until the response is sent | 503 |

**Rejected.** Resetting a call for its unread data would turn flow control into retries. Smaller windows would slow every sender on a long link. A lower limit on HTTP heads would refuse the long URLs of dashboards.

**Cost.** An atomic addition for each gRPC call and two for each chunk. gRPC headers are limited to 32 KiB instead of 64, because the framer holds an unfinished block, which nothing can charge. At the limit on connections, a new one still waits: that is the bound itself.

An independent tester (a model) compared it with 3938967a, alternately, on three nodes that shared 4 cores of a busy machine with the generator. The difference, which includes the other changes since that commit, is within the noise.

| Load | Figure | 3938967a | With the budgets |
|---|---|---|---|
| gRPC, 20,000 records/s in batches of 50 for 10 s | CPU seconds | 7.8, 7.6, 6.4, 5.5 | 7.2, 7.2, 7.1, 5.9 |
| | Ack p99 in ms | 326, 147, 67, 57 | 195, 94, 65, 60 |
| HTTP, the same | CPU seconds | 7.7, 7.7, 6.2, 6.5 | 7.9, 7.2, 6.0, 6.3 |
| | Ack p99 in ms | 139, 86, 60, 62 | 166, 88, 57, 65 |
| gRPC overload, 300 batches of 2 MB in flight on 100 connections, Go memory limit of 600 MiB | 1,000 records/s | 264, 267, 190 | 319, 270, 280 |
| The same at low priority on all cores, beside other load | 1,000 records/s | 400, 340, 301, 116 | 236, 117, 218, 255 |

**Tests.** `TestConnectionsWithinRequestsStayWithinTheMemoryCap`, `TestLargeHeadsShareABudget`, `TestStreamsOfAllConnectionsShareABudget`, `TestConnectionWithUnreadDataIsNotReadBeyondTheBudget`, `TestDecodedBodiesCountUntilTheirRequestsEnd`.
