# A retry after two losses brought back an erased record

**Found by** an independent tester (a model), on real processes, in a review of [the fix for one loss](lost-retry-restores-erased-records.md). Each case returned the record in 2 of 2 runs, and not without its extra loss.

| Sequence | Cause | Fix |
|---|---|---|
| The link shards are lost. An erasure removes a record by its owner. Its naming record was dropped, so it derives no link tombstone. Every row shard is lost, and the batch is retried within the hour. | A total loss assumed that the link rows had lasted as long as the rows. | A loss of all row shards counts as partial if links were lost before and have not expired. That retry already leaves out the traces of lost link shards. |
| An erasure removes a record of a shared trace by its owner. Every shard is lost, and the retry leaves the record out. Both storage replicas lose that retry before its round, and the next retry stores the record. | The new idempotency record describes a young batch without owners. Its erased count matters only once some link tombstone has expired. | From cluster version 3, one bit of the record states that it has omissions. Its retry leaves out every record with a trace ID. |

| Option | Verdict |
|---|---|
| Take any erased count for an omission | Not built. A young cluster would regain no span of a batch with one drop. |
| Infer an earlier loss from the lost ranges of the map | Not built. One recovery adds two adjacent ranges, which look like two losses. |
| Let the leader look for lost links at the retry | Not built. By then the total loss has marked every link shard. |

**Wrong guess.** The second case was first tried with expired link rows. It held, because the tombstone of that erasure had expired too.

**Cost.** One bit of the format. If shards are lost twice within 13 hours, a retry after the second loss regains no record with a trace ID, even if the first loss left no row that an erasure could have removed.

**Tests.** `lost-retry-after-lost-links` and `lost-retry-after-a-second-loss` counted the erased record before their fixes.

**Stricter checks.** The review found three gaps in the simulation, which are closed. The rejection of a malformed record excused omissions in its batch. The age of the history stood for that of the batch. A 409 after a loss was excused although no other payload had that ID.
