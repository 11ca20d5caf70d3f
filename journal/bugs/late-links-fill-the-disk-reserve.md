# Link tombstones used up the disk reserve of storage nodes

**Found by** an independent tester (a model).

**Symptom.** Storage was at `disk_reserve`, and the collectors spilled. A replay of 15,000 root spans a second by erased riders took both 200 MiB storage volumes to 0 free bytes in 45 s, while ingest returned 200. Every read then failed and every erasure was blocked, until somebody freed space. `health` and the blockers named no disk.

**Cause.** Every node stores every link tombstone, but only the disks of collectors could refuse a batch. A node that cannot store the ledger head cannot serve a read, and link tombstones expire only after every node has acknowledged them.

**Fix.** Link tombstones have [a share of the reserve](../decisions/share-of-the-disk-reserve.md). A node that has used it says so in its heartbeat, and partition leaders then refuse batches with a late link before they log them. `health.writes` names the node. A failed write of the tombstone set is a write error of the node, and the cause of its blockers. Merges of the runs of that set wait for space.

**Tests.** `TestLateLinksLeaveTheDiskReserveToErasures`, `TestDiskThatAnotherWriterFillsRefusesNoLateLinkAndIsNamed`, `TestShareIsChargedOnlyForItsOwnGrowthBelowTheReserve`.

**Cost.** Two heartbeat fields, from cluster version 3. While one node is at that limit, every batch with a late link gets 503, with all of its other records. A large erasure can still fill a reserve that is smaller than its link tombstones: those cannot be refused.
