# A burst of erasures in a storage outage filled the disks of the controllers

**Found by** an independent tester (a model). The large erasure and the backfill were known issues.

**Symptom.** Storage was down, and the spill had filled three nodes with the roles controller and collector to their reserve of 256 MiB. An erasure of 20,000 riders with 1.8 million traces took all three disks to 0 bytes in 30 s. The restarted storage nodes could not join, so nothing could free space, and ingest, reads and erasures stayed down.

**Cause.** Each of the three spills deposits a derived link in the control log for every naming record that it removes before discovery has appended its link tombstone. Nothing bounded those: the control database reached 177 MiB. Link tombstones of discovery, retained links, filings and the copies of a backfill had no bound either.

**Fix.** Each of them [waits for space](../decisions/erasures-wait-for-space.md), and the erasure names the cause.

| Run, free MiB of the three nodes | Before | After |
|---|---|---|
| 20,000 riders, 1.8 million traces | 0, 0, 0, for good | 81, and briefly 39, in two runs. The second, with five nodes on four shared cores, completed 170 s after storage had returned, with the exact count. The first was ended after 50 s. |
| 50,000 riders, 4.3 million traces | Not run | At least 63. Ingest resumed 7 s after storage had returned. The storage nodes were still scrubbing when the run was ended, 250 s later. |

**Tests.** `TestSpillsStopTheirDepositsBelowTheReserveOfAController`, `TestSweepWaitsForAFullBacklogOfDerivedLinks`, `TestLargeErasureWaitsForACriticalDisk`, `TestLargeFilingIsRefusedForACriticalDiskOfAController` and `TestBackfillWaitsForSpace` fail without their limit.

**Cost.** Three heartbeat fields, from cluster version 3, and the cause `link_backlog`. Above the reserve nothing changes. Below it, a controller reads up to 16 MiB of deposits for each heartbeat, and erased records can stay in a spill, masked, until storage returns. Later erasures wait behind a large one. While less than a quarter of a reserve is free, a large erasure waits even if it would have fitted, and so does a read barrier behind it.

**Open.** If the link tombstones of the open erasures exceed the free space of a node on which nothing expires, such as a dedicated controller, they wait until it is given space. The cluster serves meanwhile. The write-ahead logs of the databases can still use up a reserve far below 256 MiB.
