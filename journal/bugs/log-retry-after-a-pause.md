# A paused node stored the retry of a log line twice

**Found by** the independent checks of the core and of clients.

**Symptom.** A node was paused for 13 s. 20 exporters without an ingest ID each timed out and retried, and 40 lines were stored.

**Cause.** A regression of [equal log lines](equal-log-lines.md). It took the interval between two arrivals at the leader for that between their sending. A resumed node reads the abandoned attempt and its retry together.

**Fix.** The receiving node tells the leader whether the sender has closed its connection or reset its stream. Such a request is never a repetition. If it is the one that is stored, the next equal request is its retry. The node asks the kernel, because the upload server does not read while a handler runs, and net/http cancels a context only a moment later.

**The opposite error** had the same cause. A new leader has no arrival times, and a slow commit spreads the equal lines of a synchronous logger, so those counted as retries. The receiving node now also marks a request that follows its answer to an equal one within 0.7 s. This part was tested only in its two packages.

**Rejected.** Refusing every abandoned request. That would also spare some retries of records without a time, but a process that exits without reading the answer would lose its last lines.

**What remains.** The proof in [equal log lines](equal-log-lines.md) holds: a proxy that loses a response leaves the node the same bytes, times and open connections as a second emission. A proxy that keeps an abandoned attempt open can still deliver an attempt and its retry together. A stall between the receiving node and the leader is [fixed](equal-log-lines-across-faults.md).

**Result.** Both scripts hold. The Node.js SDK 0.223 stored 20 lines of 20 when a proxy lost each first response, and 20 of 20 equal lines.

**Tests.** `TestRetryOfALogLineAtAPausedNodeIsStoredOnce`, `TestLeaderStoresOneLineForEachSenderThatWaits`, `TestEqualLogRequestRightAfterAnAnswerIsRepeated`. `TestRetryOfALogLineBehindAStalledProxyIsStoredOnce` is the expected failure.

**Cost.** Two `poll` calls for each log request without an ingest ID, and two bits in the peer protocol. Equal lines of a sender that closes its side before the answer count as retries.
