# A restore that no witness saw took the last 100 ms

**Found by** the work on [a replaced log](replaced-diverged-log.md), which left it as an expected failure.

**Symptom.** The leader acknowledged a batch and stopped before it had stored the commit index. The follower with the second copy was restored. The old leader returned and let the new leader overwrite the last copy.

**Cause.** An entry above the stored commit index was taken to be unacknowledged.

**Fix.** A replica keeps the entries that a later leader overwrites, and sends their batches like a retry of the client. A request without a 200 may be stored anyway, so this is right whether or not it was answered. The batch gets a new position, and gives way if another payload has taken its ID.

The earlier objection was that every crash would then store unacknowledged batches. It does not: nothing is resent if every other log replica has been running since the term of the entry, because none of them can have been restored.

**A bug of the first version**, found by the simulation: the resent rows are already filtered, so the answer to a later retry reported no rejected record. The entry's counts now go with it.

**Tests.** The scenario `rollback-of-the-newest-batch`; `TestResentBatchKeepsItsRejections`.

**Cost.** One call to the new leader after an election. After a power loss of several collectors, a batch without an answer is stored more often than before; one that is never deduplicated then appears twice if its sender retries.

At first the entries were only in memory between the overwrite and the resend, so [a second crash lost them](restart-before-a-resend.md).
