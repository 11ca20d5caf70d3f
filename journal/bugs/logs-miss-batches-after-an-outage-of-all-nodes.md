# After an outage of all nodes, the logs do not return every batch of lost storage

**Found by** repeating the scenario `replaced-copy-returns-without-a-leader`. **Open;** no fix was attempted, and the cause is unknown.

**How it showed.** All nodes lose power, both current storage disks are destroyed, and a replaced replica with older data returns. `recover` declares the offsets 131 to 186 lost. In the run that was read, batches at the offsets 139, 140 and 146 stayed absent, although the check requires them because a log had them.

| Commit | Failed runs |
|---|--:|
| 3938967a, whose check requires no batch of a log after a loss of storage | 0 of 36 |
| 32030aea, with [the kept batches](lost-storage-ignores-log-files.md) and that requirement | 1 of 36 |
| 46e7f8d2 | 1 of 36 |
| 0b66da4a | 4 of 36 |
| 38f6e094 | 3 of 24 |

**A guess.** The logs discard their kept batches once an active storage replica has their durable offset, which [can be stale after a restart](backups-confirmed-by-an-empty-replica.md).

**Test.** The scenario is an intermittent expected failure for a history whose first violation is `missing_record`. That could hide another loss in this scenario. Its own count of the series on the replaced replica still fails it.
