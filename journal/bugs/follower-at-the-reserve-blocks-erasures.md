# A follower at its reserve kept batches in its log, which blocked erasures

**Found by** an independent tester (a model).

**Symptom.** Ingest filled all disks until it got 503, with no fault and no other writer. Every later erasure was blocked with `disk_full`, although half of the reserve was free. It took a reserve of at most 128 MiB.

**Cause.** A follower stopped its spill at half of the reserve, and made its leaders refuse batches at the same level. The batches that they took until the report arrived stayed in its log, which then could not be truncated.

**Fix.** The follower reports its limit when a quarter of the reserve is used. From then on its spill may take three quarters of the headroom of the log too: the log no longer grows, and each segment replaces its part of it.

The same tester saw by reading that merges of spills and storage replicas, of up to 512 MiB, checked no free space. They now wait while the inputs of all such merges of the node exceed the space above half of the reserve. The rewrites of a backfill still check none, because erasures wait for them.

**Tests.** `TestFollowerSpillsTheBatchesThatPrecedeItsRefusal`, `TestMergeWaitsForDiskSpace`.

**Cost.** While storage lags, ingest stops a quarter of the reserve of one follower earlier.
