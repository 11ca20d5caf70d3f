# What the independent checks covered

Models that wrote none of the code ran these on real processes, with checkers of their own.

| Check | Code | Extent | Promises |
|---|---|---|---|
| Recorded histories | 3cf47e3 to 370a937 | 28 histories, 3.4 million records, 5,963 erasures, 650 faults and recoveries | Durability, retries and their answers, the delay until a record is queryable, queries and counts, erasure of matching and linked records, late links, drop counts, receipts, exports, and progress after a fault |
| Upgrades under load | 3cf47e3 | Six, from e9dc277 and 7554404 | Records, retry answers, tombstones, tokens and receipts |
| Recorded histories | cb8304e | 12 histories, 1.5 million records, 2,347 erasures, 242 faults; no violation | As in the first row |
| Upgrades under load | cb8304e | One from 7554404 held. One from e9dc277 with shared traces **failed** | As in the second row. At 7bcf7d2 it removed 210 of 4,228 records of shared traces, which is [fixed](outdated-shared-traces.md) |
| Clients | 3cf47e3 | 2,536 native queries and exports, 6,364 of the compatible APIs, 2,760 gateway batches | Filters, paging, Parquet, delivery through a Collector |

The histories had kills, pauses, cuts, power loss, full and frozen disks, damaged files, `recover`, drains and added partitions, with protobuf and gRPC, and erasures by session and address. No erased rider returned, and no record was lost beyond what `recover` reported.

The checker was changed after six histories. Two had errors in its model of drop counts, and one a documented loss of an export. One showed retries that were stored twice after a log recovery, which 93861d6 fixed. Two had linked records on disk after `recover` had reported losses; that their naming records were lost is presumed, not shown.

## Untried leads

- A storage replica without a leader can repair a damaged segment from a peer of a lost history.
- Peak load, clock jumps, and exact loss counts after `window_losses` have no recorded history.
- Added backups and upgrades with expired link tombstones. `exempt_keys` of the configuration before erasures that are filed again after a restore.
- Crashes of a `Buffer`, and the Java and .NET agents.
- No independent check has run the triggers of 261b4f1, baf830c, 9251bf7, a433695, 00a0b6f, e72fa37, 7e72daa, cde35da, eaa0750, 30bc044, e01e2ad, c0ba636, ebd0fe5, 635b914, d22ea14 and c077ea2.

## Checks of the simulation that are weaker than the manual

- Drop counts are excused above `may_be_lost_after_offset`, even if storage has the batch, and for batches that a log resends.
- `hasSpillsWithoutLogs` excuses duplicates for every recovery of a run.
