# Connections within requests took a node beyond 1 GiB

**Found by** the author of [the limit on connections](idle-connections-outside-every-budget.md), who listed it as a known issue.

**Symptom.** 1,000 connections that stayed in 20,000 header lines took a node to 1,683 MiB, and 1,000 gRPC connections with 256 open calls each to 1,781 MiB. They now take 139 and 154 MiB. By reading, each gRPC connection could also hold 2 MiB of unread data, and each waiting query its decoded body.

**Cause.** A connection is charged its idle size. The other limits applied to one connection, or ended when a body was decoded.

**Fix.** Each has a budget of the node, from which a usual request is exempt, so probes and erasure requests pass.

| Memory | Beyond its budget |
|---|---|
| An HTTP head, until the response is sent | 503, and the connection closes |
| A gRPC call with its headers | `REFUSED_STREAM`, unless it is the only call of its connection |
| Unread gRPC data | The connection is not read until its handlers have consumed what it holds |
| A JSON or form body of up to 1 MiB, until the response is sent | 503 |

**Rejected.** Resetting a call for its unread data would turn flow control into retries. Smaller windows would slow every sender on a long link. A lower limit on HTTP heads would refuse the long URLs of dashboards.

**Cost.** An atomic addition for each gRPC call and two for each chunk. gRPC headers are limited to 32 KiB instead of 64, because the framer holds an unfinished block, which nothing can charge. At the limit on connections, a new one still waits: that is the bound itself.

**Tests.** `TestConnectionsWithinRequestsStayWithinTheMemoryCap`, `TestLargeHeadsShareABudget`, `TestStreamsOfAllConnectionsShareABudget`, `TestConnectionWithUnreadDataIsNotReadBeyondTheBudget`, `TestDecodedBodiesCountUntilTheirRequestsEnd`.
