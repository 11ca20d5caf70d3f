# Idle connections took a node beyond 1 GiB

**Found by** an independent tester (a model).

**Symptom.** About 9,500 gRPC connections over TLS, idle or taking turns, took a node of 1 GiB beyond its memory. As many idle HTTP connections took 628 MiB.

**Cause.** Only the file descriptors bounded the connections. Each keeps its TLS input buffer, its read buffers and a stack: 55 KB for HTTP and 95 to 110 KB for gRPC.

**Fix.** The connection limiter charges 64 or 112 KiB for each socket to a third of the Go memory limit. At that limit it does what it did at the descriptor limit: it closes the connection that has been idle longest, or lets the new one wait. While the heap is near its limit, each new connection closes the idle ones above a quarter of that budget.

**Options that lost.** Smaller idle connections: `crypto/tls` and the HTTP/2 framer own most of the buffers and cannot release them, and any size still needs a bound. A charge that grows with the bytes read would admit more new connections, but they could all grow after their admission.

**Cost.** A node of 1 GiB keeps about 1,870 gRPC or 3,270 HTTP connections. Further senders pay a resumed TLS handshake for each batch.

**Test.** `TestIdleConnectionsStayWithinTheirShareOfTheMemoryLimit`.
