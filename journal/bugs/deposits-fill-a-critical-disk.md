# Deposits filled a disk that was already critical

**Found by** an independent tester (a model), in the check of [the wait for space](../decisions/erasures-wait-for-space.md). **It is fixed for the outage, and open for the transfers after it.**

**Symptom.** Three nodes with the roles controller and collector had 50 MiB left of a reserve of 256 MiB, and storage was down. An erasure of 40 riders with 120,000 traces took the disks to 0 bytes within seconds, with and without a rule change. The storage nodes could then not join.

| Cause | Fix |
|---|---|
| Pebble preallocates 8.8 MiB for each log of the control database, and keeps up to five. The first deposits double its memtable several times, and each time starts a log: 4 logs with 7 MiB of content took 35 MiB. | The databases preallocate nothing. |
| The limit of 16 MiB is that of each node and of the ledger. Three spills deposit at once, and the control log and database each have a copy. | The limit is 256 KiB on a critical disk. |
| A build removed the rows of every known erasure, and cannot wait. | While a limit applies, it removes only what the minimum watermark requires (I7). The sweep removes the rest, and can wait. |

Real processes, free MiB of the three nodes, one run each:

| Build and erasure | In the outage | Least after the return of storage |
|---|---|---|
| Before, 120,000 traces | 0, 0, 0 | 0, and storage cannot join |
| The limit alone (af189ede) | 27, 32, 27 | 11, 17, 17, with failed writes |
| Also the builds | 17, 23, 19 | 0, 7, 2 |
| **Kept:** also no preallocation | 42, 49, 43 | 23, 31, 33 |
| The same after a rule change | 49, 51, 45 | 61, 64, 63 |
| The same, 300,000 traces | 45, 44, 38 | 26, 31, 37 |

In the last three, a file held the disks critical, so the link tombstones waited until it was removed. The erasures then completed with the expected records, and `inspect` did not find the audited rider on any node.

With spills that had filled the disks to their reserve, and 20,000 riders with 0.9 million traces, 139 MiB stayed free against 104 before. The erasure completed 56 s after the return of storage against 63, one run each on a busy machine. With 1.7 million traces 72 MiB stayed free, and the spills were still being scrubbed when that run ended, 50 s after the return.

**A wrong guess.** The 18 MiB that the first attempt lost after 15 s were blamed on builds. They were two preallocated logs. The rule for builds showed no gain in these runs, which have one short range each; it bounds a log with many unbuilt ranges.

**Tests.** `TestLogTakesOnlyTheSpaceOfItsContent`, `TestLinkBacklogLimitFallsWithTheFreeSpace` and `TestBuildLeavesRemovalsToTheSweepWhileDerivedLinksAreLimited` fail without their change.

**Cost.** Below the reserve, the newest segment is swept instead of built without the erased rows. The cost of the missing preallocation was not measured for the databases; for the partition log, [it made no difference](../measurements/ack-tail.md).

**Open.** A storage replica asks only for the erasures that precede a segment, so a transfer usually derives no link. But a store that opens takes the head of the tombstones as its minimum watermark, because it may have acknowledged that before. The spill must then scrub each segment first, and deposits up to about 250 bytes a trace in these runs. The transfer cannot wait: on a critical disk, the link tombstones wait for the space that it frees. A lower minimum after a start needs proof that no leader of the controllers still counts an earlier acknowledgement. That changes I7, and was not built. `TestTransferKeepsTheLimitOfDerivedLinks` is the expected failure.
