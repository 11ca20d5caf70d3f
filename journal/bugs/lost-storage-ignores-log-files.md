# `recover` gives up lost storage although a collector had the batches (open)

**Found by** an independent tester (a model), on real processes.

**How it showed.** The disks of both storage replicas are destroyed, and the log keeps its quorum. `inspect` finds 20 of 20 records in the log file of a collector, which was stopped just after their 200 or has not truncated its log yet. `recover` reports them as lost, and none returns. Their retries are stored again.

**Cause.** [Holders resend](../decisions/surviving-copies.md) only after a recovery of the log. Without one, a replica truncates its log, or installs the snapshot of its leader, because storage once had those offsets. `recover` needs that node running, so this usually precedes the declaration of the loss. The check of the simulation excuses the same case: in a range of lost storage, `mayBeLost` counts no frame of a log.

**Not fixed.** A replica would have to keep every range while no storage replica responds, and to hold erasures meanwhile. That was not attempted. It would save about 10 s of each such log.

**Test.** `TestRecoveryOfStorageReturnsTheBatchesOfAStoppedLog` is expected to fail.
