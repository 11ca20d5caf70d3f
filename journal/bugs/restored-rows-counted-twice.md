# A count includes restored records twice

**Found by** an independent check. It is a regression of [restoration](retry-of-a-partly-lost-batch.md), and the last section has its fix.

**Symptom.** A page was damaged in both copies of a shard, `recover` gave it up, and its batches were retried. For 0.4 to 2 s, a count returned 2,284 for 2,000 records. The final search had no duplicate.

**Cause.** `recover` accepts the damage of one holder, which rewrites its segment. The other copies the result at its next retry, up to 3 s later. Meanwhile a restoration reads the rewritten copy and stores the missing records, and a count that needs no damaged page still finds them in the other copy. That the storage replicas of a partition can do the same is inferred from the code.

**A failed attempt.** A holder refused queries of a shard if `AcceptedDamage` had changed since its first report of damage there, and lacked some of that damage. On three processes, no count was too high any more. But in the third trial, a second damaged segment was found just after `recover`. Counts then failed for the remaining 15 s of the trial, where the unchanged code answered. By the code, both holders refused until the next `recover`. That is worse than the bug, and breaks the guarantee that a damaged page stops no query that does not read it.

A second version compared with `AcceptedDamage` as of the first report of unaccepted damage. Its third trial had no failed count, but by the code both holders still refuse if they find damage just before a recovery that has not received their reports. A holder with a stale layout also still counted the rows. Neither version was kept.

**Not built.** Refusing every count of a damaged segment breaks the same guarantee. A restoration that waits until every copy is repaired would not, but it has to ask every holder.

**Test.** `TestUnrepairedCopyCountsNoDiscardedRows` is the expected failure. It shows the different counts of the two copies, without a restoration.

**Cost.** None: the product is unchanged.

## The fix: the restoration waits

Before it stores a missing row, a restoration asks the active replicas of the partition, or every holder of a row shard, whether they still have a corrupt segment. It does so only after a recovery has accepted damage, and responds 503 until none has. Queries are unchanged. A holder that was consulted for the recovery knows of its damage, so its layout may be stale.

The heartbeats were not used instead: they can be older than the recovery, and a new controller leader has none of a node that is down.

**Cost.** One call to each storage node for a batch that has lost rows. Such a retry also waits for a holder that is down, and for unrelated damage until the next `recover`.

**Tests.** `TestRowShardsAreNotIntactWhileACopyCountsDiscardedRows` replaces the expected failure. The scenarios `count-during-the-retry-of-a-partly-lost-*` count through every node while the batch is restored.
