# What the independent checks covered

Models that wrote none of the code ran these on real processes, with checkers of their own.

| Check | Code | Extent | Promises |
|---|---|---|---|
| Recorded histories | 3cf47e3 to 370a937 | 28 histories, 3.4 million records, 5,963 erasures, 650 faults and recoveries | Durability, retries and their answers, the delay until a record is queryable, queries and counts, erasure of matching and linked records, late links, drop counts, receipts, exports, and progress after a fault |
| Upgrades under load | 3cf47e3 | Six, from e9dc277 and 7554404 | Records, retry answers, tombstones, tokens and receipts |
| Recorded histories | cb8304e | 12 histories, 1.5 million records, 2,347 erasures, 242 faults; no violation | As in the first row |
| Upgrades under load | cb8304e | One from 7554404 held. One from e9dc277 with shared traces **failed** | As in the second row. At 7bcf7d2 it removed 210 of 4,228 records of shared traces, which is [fixed](../bugs/outdated-shared-traces.md) |
| Clients | 3cf47e3 | 2,536 native queries and exports, 6,364 of the compatible APIs, 2,760 gateway batches | Filters, paging, Parquet, delivery through a Collector |
| Recorded histories | 79e4873 to 3634fd1 | 20 histories, 2.1 million records, 4,527 erasures, 370 faults; 13 without a violation | As in the first row, with retention, a full spill, restored snapshots, aliases under load and loss counts. Four of the others led to fixes or known issues, and two were slow at a load average of 200. In one, 2 traces kept linked records after `recover` with later aliases, which [reruns](../bugs/salvage-before-an-alias.md) trace to lost naming records |
| Clients | 79e4873 | 18,129 appends to a `Buffer` with 354 kills, 511 gateway batches, 85 identifier lists | Delivery, Parquet, filing, the console and receipts |
| Operator's tools | 79e4873 | Both upgrades with crashes, 7 cases of damage, 4 histories of backups and restores | Records, tombstones and receipts. One history lost a tombstone when all nodes were killed just after its 202 and the only controller was restored. That no other node had it yet is presumed |
| Recorded histories, and both upgrades under load | 05aba98, and 3201f53 for two histories and the upgrades | 14 histories, 1.7 million records, 2,760 erasures, 305 faults | As in the first row, with aliases under load. Both with a partial loss **failed** to progress in time: retries got 503 until 57 and 96 s after the last fault |
| Recorded histories and queries | 36f4ac4 to afa4bf8 | 23 histories, 2.1 million records, 5,331 erasures, 889 faults; 7,091 queries against a model | As in the first row. Two **failed** to progress in time at a load average of 300; that the load was the cause is unproven |
| Clients | 36f4ac4 | 6,545 batches of Java and .NET HTTP clients, the SDK and log bridges of Go, 420 receipts, 101 downloads | Retries, matching, receipts, exports and the console |
| Operator's tools | 36f4ac4 | Both upgrades, 65 cases of damage, drains, replacements, backups and recoveries | Records, tombstones, receipts and the consistency of the manual |
| The triggers of 28 earlier fixes | 36f4ac4 | 27 ran, most of them once | Four bugs beside them. 00a0b6f held in one of two runs; the other had a load average near 300 |
| Recorded histories after the last fix | c7cbd92 | 15 histories, 1.8 million records, 2,934 erasures, 364 faults, 69 recoveries | Durability, retries and their answers, queries and counts, erasure of matching and linked records, late links, receipts, exports, recovery, drains and added partitions. One **failed** [to progress in time](../bugs/restorations-waited-in-turn.md) |
| Upgrades under load | c7cbd92 | Three from each release, 18,237 batches | Records, retry answers, tombstones, tokens and receipts |

The histories had kills, pauses, cuts, power loss, full and frozen disks, damaged files, `recover`, drains and added partitions, with protobuf and gRPC, and erasures by session and address. No erased rider returned, and no record was lost beyond what `recover` reported.

The checker was changed after six histories. Two had errors in its model of drop counts, and one a documented loss of an export. One showed retries that were stored twice after a log recovery, which 93861d6 fixed. Two had linked records on disk after `recover` had reported losses; that their naming records were lost is presumed, not shown.

## Untried leads

These were untried at 52f0016. [A later entry](../bugs/remaining-leads.md) has the outcome of those that no fix has covered.

- `exempt_keys` that the survivor of the controllers has missed, [before their adoption](../bugs/recovery-forgets-protecting-rules.md).
- `inspect` once called an export part of a running node damaged, without a fault.
- `ResetIfSlow` resets a whole HTTP/2 connection. `fetchTopRows` may undercount shared resources.
- For one retention after a rule change, an export probes every older row shard. No large store has measured that.
- No history has had clock jumps, or more than 61,000 records/s.
- `exempt_keys` of the configuration before erasures that are filed again after a restore.
- The expiry of outcomes and of shared traces; link deposits with full disks; restoration under load; the Java, Go and .NET agents.
- No independent check has run the trigger of c0ba636, a locator run above 1 GiB, or the repair and the import of 2b0014a.
- Once, an erasure that was accepted just before the loss of the controllers answered 404 after their recovery, although a current voter had survived. `CopyNewestState` copies only applied entries.
- A replacement log that dies just after its promotion may cost the quorum. Once, a follower within its disk reserve got no snapshot.
- `recover` with the holder of an `overwritten` file as its seed discards that file.
- Lost retained links may make a shared trace count as unshared. A release of owners may expire while a node is down.
- Seen once: a dry run omits affixed IDs from `linked_count`, and a linked record stays if the ID has two affixes or ends a list of 21.
- After an upgrade, a retry gets 400 if its only record is now invalid.
- A login name in `enduser.id` beside a numeric `user.id`; a changed `link_horizon`; the renewal of certificates.

[The review of changed checks](review-of-changed-checks.md#checks-that-were-relaxed-before-7554404) compares those of the simulation with the manual.
