# How a recovery gets the copies outside its seed

**Problem.** [`recover` ignored three kinds of copy](../bugs/recovery-ignores-surviving-copies.md). It must return them, but no erased record, no duplicate and no payload that got a 409.

| Option | Outcome |
|---|---|
| Merge the copies into the log of the seed | Needs a transfer protocol, and positions for attempts whose offsets are taken. A node that returns later is missed. Not built. |
| Resend every overwritten entry at once, without a recovery | Stores more batches whose senders got a 503, in every failover, and covers only the first kind. Not built. |
| Refuse `recover` while any released replica is down | Forces an attestation of a disk that may return. Not built. |
| **Each holder resends before it deletes** | Uses the resend of diverged logs, so the leader deduplicates and filters. It needs no new message, and works for a node that returns later. |

**Erasures.** A holder stays a consumer, and acknowledges nothing new until it has resent. So no erasure completes in between, and the leader drops what it covers.

**Positions.** A resent batch gets a new one. Its first position is in the range that the recovery has declared lost, so a record with it would be ignored and each retry stored again.

**What is resent.** A batch with an idempotency record is resent unless it is committed below the kept offset; at worst that is a replay. Drops and batches without such a record would count twice. They are resent only if the terms of the leader, or the last offset of the seed (`seed_through`, from cluster version 3), prove their absence.

## The loser of a 409

A stopped leader has the attempt A. In one history its retry is acknowledged on two other disks. In another, B takes its ID there and the retry gets a 409. Once those two disks are destroyed, the survivors are equal, so no recovery can be right in both. That was already true of the uncommitted tail of a seed.

The 409 is therefore withheld until B is on every log replica or in every running storage replica. The survivors then differ, and the resend of A is refused.

| Rule for the 409 | Outcome |
|---|---|
| At once, as before | The loser returns. |
| After a third disk has B | Exact, but three nodes with one down would respond 503 to every conflict until it returns. That trades a promise inside the fault model for one beyond it. |
| **After all logs or the running storage replicas have B** | Exact unless the two lost disks were the only running ones of the partition. It takes milliseconds, or one cut interval with a standby or a stopped replica. |

## Conflicting histories

After an undetected rollback, two logs can hold different batches at the same offsets. We tried to treat everything above their common offset as a tail: import its idempotency records from storage, and let both logs resend. `TestPartitionRecoversFromConflictingHistories`, changed to require exactly one copy, failed in 12 of 12 runs, and in some a retry was replayed without its rows, which is worse than before. The rows had moved into shards, and the storage replicas with their outcomes had been replaced, so nothing related an offset to an ID. The attempt was removed.

**The second attempt compares content.** The range counts as partly lost, and the discarded log resends its idempotency records without rows, with their positions. A retry of either history is then a replay, whose [restoration](../bugs/retry-of-a-partly-lost-batch.md) stores the rows that its position lacks. Logs and spills do the same with the rows that they have. Rows above the frontier prove nothing, since the round may take the other storage replica, so the comparison waits for that round. Without rounds, or below cluster version 3, retries are still stored whole.

| `TestPartitionRecoversFromConflictingHistories` | Runs | A retry stored twice | A batch absent until its retry, without a reported loss of storage | Absent after its retry |
|---|--:|--:|--:|--:|
| Before | 10 | 10 | 2 of the 2 that were counted | 0 |
| After | 255 | 1 | 10 | 0 |

Until then, no resend without rows had worked in that test: the free space of its in-memory disks overflowed in the check of the spill, which refused them. That may also have spoiled the first attempt.

**The third attempt lets storage compare too.** In one traced failure, no log had the absent batch, and the released storage replica of its history was destroyed without a comparison. So 9c2280dc made each storage replica resend its records at conflicting offsets and return the missing rows, before it drops them at the frontier or is destroyed. Every holder also skipped a batch with a position entry. It was reverted in 78442a87.

| | Runs | A batch absent until its retry | A batch stored twice | A count that got 503 |
|---|--:|--:|--:|--:|
| Without it | 166 | 10 | 0 | 0 |
| With it | 62 | 5 | 10 | 2 |

The causes of the duplicates were not traced. That batches stayed absent as often suggests that their last copy is elsewhere, such as in a shard of the layout that the recovery of the controllers has discarded.

**What is left.** Those absent batches. The one duplicate of the second attempt has no log, and is unexplained. A retry that precedes the resent records, by the first seconds after the recovery, is stored twice too.
