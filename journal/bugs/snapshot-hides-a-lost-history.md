# A controller installed the snapshot of another history

**Found by** a test for the known issue that [a compacted log wins an election](elections-after-a-rollback.md). It expected the voter to stop as diverged. Instead the voter ran on, without a key that it had committed. It has not been shown on real processes.

**Cause.** A snapshot beyond the commit index was compared with nothing. A partition looks up its last batch on the sender, but the control group had no such check, and its snapshots had no terms. So a controller that alone had acknowledged requests lost them silently, if the other two had compacted their log.

**Fix.** A control snapshot lists up to 4,096 terms. A replica stops if a snapshot has another term at its commit index. The same list serves the elections.

**Cost.** About 35 bytes in a snapshot and 14 in a vote request for each past election.

**Tests.** `TestSnapshotOfAnotherHistoryIsNotInstalled` and `TestCompactedLogOfALostHistoryIsNotElected`.
