# The retry of a partly lost batch restored nothing

**Found by** the work on [the retry of a lost batch](retry-of-a-lost-batch.md), which left it as a known issue.

**Symptom.** `recover` gave up two row shards, with 649 of 1,499 records. All 30 batches were retried and got 200, and the 649 stayed lost.

**Cause.** Storing such a batch again would duplicate its surviving records, so it was a replay.

**Fix.** The map lists the offsets that each loss may have touched, and the leader marks the replay of such a batch. The receiving node then reads the rows at that position and stores the missing ones as a batch of their own. Its ID follows from the position and the number of the loss, so concurrent and later retries add nothing. The sender gets the first answer, or 503 until that has succeeded.

Rows are compared by content, because ordinals skip the records that were dropped on arrival. A batch that a diverged replica has resent keeps its first position, so the entry with its idempotency record is read too. The first version did not, and stored such a batch twice. If the scan finds rows of another batch, nothing is restored.

**A missing row may be erased.** That was the reason for building nothing before. But it holds only for a linked record, since the tombstone of a subject never expires. So a span or log record with a trace ID is restored only if every erasure that could have removed it has left a link tombstone:

| Condition | Otherwise |
|---|---|
| The batch is younger than the slack of the link rows, one hour by default | Its oldest link row may have expired. An erasure then removes the record by its owner, without a link tombstone |
| No link shard of its trace is lost or damaged | The same |
| The first answer counted no drop | The link tombstone of that drop may have expired |
| Discovery has passed the ledger head as of the end of the scan, and no link tombstone of the trace [can apply to it](restoration-beside-an-erased-rider.md) | The stores have removed it, and its link tombstone is still to come |

With the first condition removed, the erased linked record of `known-issue-retry-of-a-partly-lost-old-trace` came back.

**What is left, and why.** Where a condition fails, the records with a trace ID stay lost. Take a record in a page that is later given up. In one history its trace named a rider, who was erased after the link row had expired or was lost. In the other the trace named nobody. The erasure must leave nothing that ties the trace to the rider, so both histories end with the same bytes, and the retry must restore the record only in the second. Keeping a digest of every removed trace for the retention would decide it, at 0.6 to 2.5 billion link tombstones on each node. We chose the loss, which `recover` has reported.

A record can be stored twice if a second recovery gives up the whole batch but not its restoration. That is inferred from the code. The same happened [after the import of a resent batch](position-of-a-resent-batch.md).

**A regression of the first version.** `lost-commit` stored a batch twice in 2 of 26 runs, because [the scan missed salvaged rows](scan-misses-salvaged-rows.md).

**A second one.** The independent check of the fix got 503 for every retry of 30 MB or more after the loss of any row shard. The restoration took a second reservation, and the two exceeded the budget. It now extends that of its request: `TestRestorationOfTheLargestBatchFitsTheBudget`.

**Result.** On seven processes, three concurrent retries of each batch, with and without gzip and an ID, left exactly the 1,499 records.

**Tests.** The scenarios `retry-of-a-partly-lost-batch`, `retry-of-a-partly-lost-regrouped-batch` and `retry-of-a-resent-batch-after-a-partial-loss`. The one above is the expected failure.

**Cost.** After the loss of a row shard, the first retry of any batch that was regrouped by then scans its period of event time. It gets 503 while reads fail, or beyond [the limits of its node](restorations-waited-in-turn.md). Restored records have a new position and arrival. The answer of the leader grows by 4 bytes.
