# Equal log lines were lost after a gRPC timeout at a paused node

**Found by** the independent check of the changes.

**Symptom.** A node paused for 5 s, and its gRPC senders timed out and retried there. It acknowledged 80 equal lines and stored 52 to 57.

**Cause.** It read each request and its reset together, and the HTTP/2 server discarded the body. So [the tracker](../decisions/equal-log-lines-decidability.md) saw no failure. The model starts above the servers, and could not show that.

**Fix.** A complete body of up to 64 KiB stays readable after a reset or the end of its connection, and its handler runs. That hashes it as a refusal, and stores nothing. The same gap was in the 503 of the token check, as without revocations or a ledger.

**What is left.** The reproduction's `h2` variant still stores 55. The HTTP port speaks only HTTP/1.1, so its sender opens new connections, which time out in the TLS handshake. The node never gets those bodies, and the retries are late requests like those of `TestEqualLogLinesThatArriveLateAreAllStored`.

**Result.** 80 of 80 over gRPC, in each of two runs.

**Tests.** `TestOnlyACompleteBodyIsReadableAfterItsRequestIsCancelled`, and two cases of `TestLinesThatAreRefusedBeforeDecompressionGetDistinctIDs`.

**Cost.** Such a body holds its part of the connection's window until its handler has read it or returned.
