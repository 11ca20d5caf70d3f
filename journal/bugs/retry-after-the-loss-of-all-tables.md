# A retry after the loss of all idempotency tables

**Symptom.** `lost-all-idempotency-directories` failed in 5 of 200 runs of seed 0 at 52f0016. A batch that was acknowledged in the last second before all three collectors lost power and their tables got a new position when it was retried, and its rows were stored twice. A rarer form was a drop count that was too low.

**Wrong guesses.** Both blamed the checker, and neither change was kept.

| Guess | Failures in 300 runs |
|---|--:|
| Storage pulled the segment from the spill after the tables were lost, so no disk had the record. The checker excuses such positions. | 8 |
| The same for every position that storage lacked at the loss | 8 |

From these it was concluded that storage had the rows before the loss. That was wrong too: it pulled them afterwards, and all three logs still had the records.

**Causes.**

1. A replica with an incomplete table discarded its unwritten records whenever it was asked to write them, because its peers would supply them again. Each repair request of a peer asks for that. If one arrived in the 40 ms between the election and the first poll, storage got the segment without its records. The requests back off to one in 3 s, which explains the rate.
2. Such a replica also truncated its log through its spill, so a second restart lost the same records.
3. It gave storage no drop totals at all, because it had lost the totals that its increments add to.

**Fix.** While its table is incomplete, a replica releases records and truncates its log only through the offset that storage holds. An erasure then waits if storage is stalled during a refill. The replica sends the drop increments, which storage adds to its newest totals. A leader keeps its log until storage has a range or lags by 5 s, as its followers always did, so that it has the records if it leads again. That delays no erasure, since those wait for the followers.

**What is left.** If storage lags by more than 5 s and all three tables are lost then, no disk has the records of the truncated entries. Each later frame of storage now states that gap, so the offset that `recover` reports includes it, also after a restart.

**Test.** `lost-all-tables-before-a-pull` keeps storage down across both restarts. It failed in 6 of 6 seeds before.
