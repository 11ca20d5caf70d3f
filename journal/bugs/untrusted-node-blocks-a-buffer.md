# One untrusted certificate blocked a buffer

**Found by** the independent check of the clients. For gRPC, 0cb2b83 caused it.

**Symptom.** With `DirectRouting` and one of three nodes under another certificate, 26 of 30 batches stayed in the buffer. None stays now.

**Cause.** A certificate error ended `Send` and marked the node healthy, and the stored ingest ID selected it again.

**Fix.** The node is avoided like any that fails. `Send` returns the error only once every configured node has had one.

**Cost.** A certificate error takes one attempt for each node to show.

**Test.** `TestSenderAvoidsANodeWithAnUntrustedCertificate`.
