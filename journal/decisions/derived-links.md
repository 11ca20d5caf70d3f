# A record from before a rule did not link its trace

**Found by** the independent checks of recovery and of the operator's tools. [The first fix](linked-since.md) only made the receipt true.

**Symptom.** A root names a rider under a later alias, or e9dc277 has stored it. The erasure removes the root and leaves its children.

**Cause.** Link rows are derived once, at the arrival. The scrub then destroyed the only evidence of the link.

| Option | Verdict |
|---|---|
| The backfill sends link rows through the logs | A row for every trace of a common key, and each scrub, merge and round would have to wait for the log. Not built. |
| Keep naming records until discovery has read them | Two views of the tombstones in every store. Not built. |
| Derive a link for every removed naming record | Covers unnoticed damage too, but adds whole rows and two fsyncs to each sweep of every cluster. Added afterwards for lost link rows. |
| Derive it where `MatcherAfter(0)` finds the subject | Built first. A subtracted matcher has no key IDs, so 12 of 16 seeds panicked. |
| Derive it after any rule change, unless the record has the subject as an owner | Chosen. An owner is a copy of a link row. |

**Fix.** Every removal passes `checkRemoval`, which queues the link. The queue is synced before a redo log, a new segment, a transfer or a slice makes the removal durable, and it holds the watermark. After the discovery of the erasure, the store drops the links that have a tombstone. The leader settles the others from all records of their traces, so a shared trace stays.

The first attempt rewrote one file for the whole queue, which is quadratic, and set `blocking_sequence`, which steady erasures could have moved for ever. Each sync now has its own file and leaves the memory, and a batch blocks only what its store had not acknowledged.

**Cost.** Not measured under load. Sweeps read whole naming rows, and sync one more file. A trace without a link row costs a probe of every row shard. If a round removes the record, only its source has the link until the leader answers.

**Tests.** `TestRecordsBeforeARuleChangeLinkAndShareTheirTraces`, `TestNewAliasLinksEarlierNamingRecords`, `TestDerivedLinksSurviveAPowerLossAndHoldTheWatermark`. On data of e9dc277, 4 of 4 children stayed before and 0 now.

An erasure of 60,000 traces under a later alias completed in 5 s and left none of them, with all three nodes killed after 1.5 s (one run). With a temporary rule in the history checker that requires these links, 2 of 40 seeds failed before the fix and 0 of 160 after it.
