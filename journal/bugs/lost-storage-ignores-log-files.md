# `recover` gives up lost storage although a collector had the batches

**Found by** an independent tester (a model), on real processes.

**How it showed.** The disks of both storage replicas are destroyed, and the log keeps its quorum. `inspect` finds 20 of 20 records in the log file of a collector, which was stopped just after their 200 or has not truncated its log yet. `recover` reports them as lost, and none returns. Their retries are stored again.

**Cause.** [Holders resend](../decisions/surviving-copies.md) only after a recovery of the log. Without one, a replica truncates its log, or installs the snapshot of its leader, because storage once had those offsets. `recover` needs that node running, so this usually precedes the declaration of the loss. The check of the simulation excuses the same case: in a range of lost storage, `mayBeLost` counts no frame of a log.

**Open. The fix below, ddc8f1b5, is reverted** with its three repairs. It caused four bugs: [erased data in its file](erased-batch-of-an-interrupted-truncation.md), [batches discarded too early](backups-discarded-before-their-resend.md), [erasures held by a storage outage](backups-hold-erasures-during-a-storage-outage.md), and this one, which an independent tester (a model) showed on real processes in 2 of 2 runs. A trace has its naming record in one partition and children in another. Both storage disks are lost, the rider is erased, and `recover` runs. The first log discards its batches, with the last copy of the link, and the second resends the children, which are served after `completed`. That is worse than a reported loss. The next attempt should filter the kept batches and keep their links, instead of discarding them. `TestRecoveryOfStorageReturnsTheBatchesOfAStoppedLog` is an expected failure again.

**The attempt.** A replica that starts, or sees every active storage node down, adds the batches of its log files to its overwritten entries, as *backups*. It discards them once a storage replica responds, which at a usual start is at once and without a write. Otherwise it stores them in the same file, [discards them for an erasure](backups-hold-erasures-during-a-storage-outage.md) that matches one, and resends those that a recovery declares lost, without their drops. No erasure completes while those nodes are down. If only a link is broken, the word of the controllers releases them 30 s after the start, or after they last reported every storage node down.

| Option | Verdict |
|---|---|
| Stop the truncation while storage is down | The log would grow for the whole outage, and no erasure would pass it. Not built. |
| Keep only the entries that the replica knows to be committed | Built first. A follower that stopped 300 ms after the 200 had not stored that commit in 1 of 2 runs. The terms of the leader now decide, or the idempotency table if it has forgotten them. |
| Ask storage before the log opens | Delays each start by a timeout while storage is down. Not built. |

The file was not rewritten when only some of its entries were finished, although the replica then acknowledged the erasures that matched only those. It now is, and that part stays: `TestOverwrittenEntriesStayOnDiskUntilTheyAreFinished`.

**Cost.** A replica reads its log files twice at its start. An outage of both storage nodes writes one copy of them, and keeps it in memory. Not measured under load.

**Limit.** A running log that truncates before the controllers find the nodes down loses its copy: that was so in 3 of 4 runs whose truncation was due a second after the loss. So does one beside running nodes that have lost their files. The check of the simulation still requires no frame of a log in a range of lost storage.

**Tests.** `TestRecoveryOfStorageReturnsTheBatchesOfAStoppedLog` and the scenarios `lost-storage-beside-*`. All but the one with an erasure failed before.
