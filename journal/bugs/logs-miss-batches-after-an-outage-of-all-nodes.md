# `recover` ignored the spills of running logs, and the tail of a seed

**Found by** the simulation: `replaced-copy-returns-without-a-leader`, and the random seeds 6000912 and 6000990.

**How it showed.** "No read returns record ..., which a surviving disk has held", in 5 of 6 runs of those seeds. In the scenario, all nodes lose power, both current storage disks are destroyed, and a replaced replica with older data returns. `recover` declared the offsets 131 to 186 lost, and the batches at 139, 140 and 146 stayed absent.

| Commit | Failed runs of the scenario |
|---|--:|
| 3938967a, whose check requires no batch of a log after a loss of storage | 0 of 36 |
| 32030aea, with [the kept batches](lost-storage-ignores-log-files.md) and that requirement | 1 of 36 |
| 46e7f8d2 | 1 of 36 |
| 0b66da4a | 4 of 36 |
| 38f6e094 | 3 of 24 |
| 7891174c, before this fix, on a loaded machine | 0 of over 110 |

So the cause in that scenario is inferred. A passing run shows that the logs are truncated through offset 193 while the durable offset is 146: the batches between them are only in the spills. The durable offset passes them at the release of the stopped replica, under 200 ms before the power loss.

| Cause | Evidence | Fix |
|---|---|---|
| A replica kept only its log files. While one storage replica lags, the spills have much more, and dropped it when they heard of the durable offset. | 4 of the 5 failed seeds had no resend of the missing offset. | Before a drop, and at each declared loss, the batches of the spill become backups if they are lost or storage does not confirm them. They are filtered first. |
| The seed of a recovery did not know that its last entry was committed. It resent the batch, got a replay and deleted it, although a lost shard had some of its rows. | The fifth. | After a replay at the entry's own offset, without a position entry, the holder returns the rows that this offset lacks. The replay proves that the payload is the winner of its ID. |
| A stale durable offset let an older storage replica confirm later batches. This was the first guess. | Reading only. | Storage confirms only the offsets that it has. |
| A replica that was behind could skip the lost offsets, and so confirm them, before the holder had the map with the loss. | Reading only. | It confirms nothing for 30 s. |

| Option for the spill | Verdict |
|---|---|
| Postpone the drop | The next segment starts at the durable offset, so the spill could not grow, and a resend needs it to. Not built. |
| Keep what it drops while the controllers report storage as down | Built first. Storage that is only cut off from the controllers then has every segment copied into memory, which `lost-veto-of-a-built-spill` showed. The replica now calls storage first. |
| Compare the log offset of the replayed record with that of the entry | Built first. The record is imported from storage at another offset, so nothing returned. |

**Cost.** Up to 64 MiB of memory and disk for each replica. One call of storage at the first drop after a start. A replica that starts under load keeps its newest backups until it has caught up with the leader, and may write them once.

**Limits.** A running replica gives up the lost batches of its spill beyond 64 MiB, and logs a warning. A storage replica that was stopped before a round still drops the rows of that round without a comparison with lost shards. Both are open bugs, and no fix was attempted. An independent tester (a model) added their expected failures: `lost-storage-beside-a-large-spill` counts 1,024 of 1,280 records, and `lost-shards-beside-a-stale-storage-replica` 0 of 1.

**Tests.** `lost-storage-beside-a-stopped-spill`, `lost-shard*-beside-a-stopped-spill`, `lost-shards-of-an-erased-trace-in-a-spill` and `lost-shard-beside-the-tail-of-a-seed` failed before. `lost-storage-beside-an-erased-spill` requires that nothing erased returns. The two causes from reading have no test.
