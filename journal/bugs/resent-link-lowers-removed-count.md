# A receipt miscounted the removals after a resend

**Found by** the simulation's history checker: `removed_count` in 1 of about 40 runs of `long-unwitnessed-rollback`. The check had one exemption for too few removals, and one for too many. Both are gone.

| Symptom | Cause | Fix |
|---|---|---|
| Exactly 19 instead of 21, or exactly 0 for a rider with an acknowledged record | A resend after the filing drops its records instead of storing them, so no node removes them | The counts of the erasures that [a resend holds](resent-link-omits-download.md) are lower bounds |
| 2 for one record | A record is identified by its position. The diverged replica scrubbed it at the old one, and the others at that of its retry | A node forgets its removals when it has deleted the segments of a lost history, as it does at a restart |

On real processes, a retried record counted 2 before the fix, and 1 with it.

**A wrong guess.** The first note blamed late links alone. A record without a trace shows the undercount too. It was rare only because an erasure that is open at the start of a node has a lower bound anyway.

**Cost.** Erasures that are open during the repair have a lower bound or no count, also those whose count would have been right.

**Tests.** The scenarios `receipts-after-a-resent-log` and `-spill`, and `rollback-of-a-compacted-election`, which this bug had kept out of the suite.
