# Random seeds after the fixes of evidence and recovery

7a8a1179 ran the 2,000 seeds from 2000000, once each, and three passes of all scenarios, on a busy machine. 1,996 seeds passed. The workload of these seeds is new, because it now has mentions. No failure was run again.

| Run | Faults | Failure | Reading |
|---|---|---|---|
| The scenario `retry-of-the-tail-of-moving-slots` | Two log disks lost | A 200 from one disk | [Fixed](../bugs/replay-from-the-only-log-of-a-recovery.md) |
| 2001573 | Two disks lost with most controllers, after `add-partitions` | A retry got a new position | Two partitions lived only on the lost disks. The check has no exemption for that, and `recover` does not report their loss, apparently because a node stores no map for a partition of which it has no replica. Open. |
| 2001111 | Both storage replicas lost | The retry of a lost batch got 200, and one of its records was absent | Open. The record names nobody, and its trace began in another lost batch. The guess is that the loss took the identity that vetoed a mention, or a value that shared the trace. |
| 2001336 | The same | Three records of a new batch were absent | Open. They name nobody, and their trace began before the loss. The same guess. |
| 2000542 | The same, with a lost shard | One record of a new batch was absent | Open. Its history was not read. |

The seed 2001573 is [fixed](../bugs/added-partition-unknown-to-survivors.md). The last three had [one cause](../bugs/derived-link-outlives-its-veto.md), which is fixed.

After the fixes, the four seeds ran 16 times each. Two of those 64 runs failed in other ways, and were only read. The checks are unchanged.

| Seed | Failure | Reading |
|---|---|---|
| 2001336 | `unexpected_record` in an export before the loss | A batch got a 503 and was stored. Its storage was lost, another payload took the freed ID, and its retry got a 409, from which the check concludes that it was never stored. Probably a gap of the check. |
| 2001573 | `linked_record` after the loss of every shard | The retry of a lost batch was stored whole 143 s after an erasure had removed its linked records. Probably their link tombstone had expired, as for any later arrival. |

Both are [fixed](../bugs/lost-retry-restores-erased-records.md), the first in the check and the second in the product.
