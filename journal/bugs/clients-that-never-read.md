# Clients that never read held every connection slot

**Found by** the independent check of edge cases.

**Symptom.** Clients pipelined requests and read no answer. Their connections were never idle, so none was evicted, and no other client was accepted.

**Cause.** No write of a response had a deadline.

**Fix.** Each client socket gets `TCP_USER_TIMEOUT` of 90 s. The kernel ends a connection whose peer takes no byte for that long, on every route and for gRPC. That covers a closed receive window from Linux 5.11 on.

**Rejected.** `WriteTimeout` bounds a whole response, so it would cut long downloads. A deadline for each write would replace those that erasures set on responses in flight.

**Tests.** `TestSendTimeoutEndsAWriteThatNobodyReads`, `TestClientSocketsHaveASendTimeout`.

**Cost.** A download that reads nothing for 90 s must resume.
