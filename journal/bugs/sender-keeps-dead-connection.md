# The sender never left a connection that timed out

**Found by** the independent check of clients.

**Symptom.** Behind a TCP load balancer whose node was paused, a gRPC sender delivered nothing for 90 s and opened no connection.

**Cause.** A timeout cancels one HTTP/2 stream. The connection stays, and every retry uses it.

**Fix.** After a timeout the connection takes no further call, and closes with its last. Keepalive pings were rejected, because on a slow link they queue behind the upload.

**Sibling.** OTLP/HTTP over TLS negotiates HTTP/2 and had the same fault. The attempt after a timeout is the last on its connection.

**Tests.** `TestGRPCSenderLeavesAConnectionThatTimesOut`, `TestHTTP2SenderLeavesAConnectionThatTimesOut`.

**Cost.** One handshake after a timeout.
