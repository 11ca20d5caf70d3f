# Slow uploads took every connection, and erasure requests got no response

**Found by** an independent tester (a model), in the [memory budget of connections](idle-connections-outside-every-budget.md). No release has the bug.

**Symptom.** 2,000 gRPC senders uploaded 22 KB each at 1 KiB/s to a node of 1 GiB, which used 88 MiB. An erasure request and `/readyz` timed out, as they did with 500 gRPC and 2,500 HTTP senders. 0.4.0 answered at once.

**Cause.** Both ports share the budget, and only an idle connection makes room. The budget for requests admits about 3,200 such uploads, and that for connections 1,870 to 3,270, so the uploads were not refused before the node stopped accepting connections.

**Fix.** If no connection can be closed, the HTTP port uses a reserve of a sixteenth of the budget. An upload on such a connection gets 503 and closes it, so senders cannot keep the reserve.

**Options that lost,** neither built. A minimum share for the HTTP port: HTTP uploads can take it. Closing the oldest active connection: that is the upload closest to its end, so under overload none would finish.

**Cost.** Up to 13 MiB on a node of 1 GiB. An HTTP sender beyond the budget can get 503 where it waited. The descriptor limit has no reserve, and slow readers can still fill this one.

**Test.** `TestUploadsThatUseEveryConnectionDelayNoOtherRequest`.
