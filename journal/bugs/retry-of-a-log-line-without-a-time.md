# A log line without a time was stored again after a 503

**Found by** a review of the known issues. [The proof](equal-log-lines.md) covered only a success that is lost unseen.

**Symptom.** 48 senders exported distinct lines without a time or an ingest ID while two collectors paused. Of 102 retried lines, 81 were stored twice.

**Cause.** Such a payload identifies no batch, so it had no idempotency record. A 503 with an unknown outcome had often stored it.

**Fix.** The receiving node gives each such request a random ID. For a minute after an error, the next equal request gets that ID. No two successes share one, so none is lost.

**Rejected.** Offering the ID of a sender that has left, as for [lines with a time](../decisions/equal-log-lines-decidability.md). A process that never reads its answers would then store one of all its equal lines.

**What is left.** A sender that timed out and retries gives a node the same observations as one that left at once and logs the line again. A retry at another node, or after a restart, gives that node those of a second line. Both are stored, which loses nothing. Spans without a time and an ID, and data points without a time, are invalid in OTLP, and are still stored at each arrival.

**Result.** The same load stored each of 1,405 lines once, with 96 retried.

**Tests.** `TestLogLinesWithoutATimeThatGet503AreEachStoredOnce` (39 for 32 before), `TestLinesWithoutATimeOfSendersThatLeaveGetDistinctIDs`. `TestRetryOfARecordWithoutATimeIsStoredOnce` stays the expected failure.

**Cost.** Such a request is parsed once more and gets an idempotency record. In any other log request without an ingest ID, the node reads each record up to its first time.
