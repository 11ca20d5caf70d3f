# Storage kept the old history after a restore that no witness saw

**Found by** the manual, which stated it as a limit.

**Symptom.** A follower is restored while the third log lags and the leader and storage are down. The two elect a leader that uses offsets again which storage already has. Storage reported those offsets, the leader took that for a copy and deleted its new, acknowledged batches. If a round had passed the offsets, no query read them either. And if only the spill of the old leader had the old batches, the one remedy was a drain that discarded them.

**Cause.** An offset was taken to identify its content.

**Fix.**

- Each leader commits a random tag for its term; a restored replica can use a term number twice. A storage replica stores the recent tags [with the outcomes](retry-after-a-log-recovery.md) and presents them in each poll. If the log differs, the replica stops answering, resends its later batches under their IDs, and truncates its segments.
- A diverged log resends its spill in the same way. A resent batch from a log keeps its drop counts, and every resend settles its pending markers, which it used to omit.
- No replica votes for a log that ends before the frontier. Shards cannot be truncated, so the partition waits for the old leader, or for its attestation and `recover`.

| Rejected, by reasoning | Why |
|---|---|
| A restarted log accepts nothing until every storage replica has answered | Ingest must continue into the spill while storage is down, also after a restart |
| Skip offsets after each doubtful election | Two storage replicas can still differ, so the resend is needed anyway |

**A failed first version** compared only in the poll. In 1 of 8 seeds an erasure then completed while a link row kept its subject. From the log and the code, discovery had read the old segments in the 9 ms between the start of the replica and its first poll. A reader that precedes that poll now asks the leader itself.

The simulation found two more gaps in about 1 of 50 runs. An erasure completed while a linked record was on disk, because its naming record was resent after the discovery and so counted as a late link; a resend with markers now holds the open erasures until those links are applied. And a batch whose records were all dropped has no row in a segment, so its first answer was not resent; now it is.

**Tests.** The scenarios `rollback-behind-*` and `long-unwitnessed-rollback`; `TestTruncationKeepsThePrefixAfterACrashAtAnyWrite`.

**Cost.** One log entry for each term, and up to 1 KB in each poll, usually. The ledger gains the command `erasure.hold_completions` and `held_through`.

**What is left.**

- Until a holder of the old history returns, its batches are missing and their IDs are free. The running nodes have the same bytes as in a history without those batches, in which a quorum must serve. Expected failure: `known-issue-reads-during-a-rollback`.
- A batch that comes back from a segment loses its drop counts. A receipt also [counted a record twice](resent-link-lowers-removed-count.md).
- A replica that cannot reach the leader within 300 ms serves that reader without the comparison. That [lost batches in a round](rounds-take-a-lost-history.md), and now holds only for queries.
