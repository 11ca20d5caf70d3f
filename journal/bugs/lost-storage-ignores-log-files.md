# `recover` gave up lost storage although a collector had the batches

**Found by** an independent tester (a model), on real processes.

**How it showed.** The disks of both storage replicas are destroyed, and the log keeps its quorum. `inspect` finds 20 of 20 records in the log file of a collector, which was stopped just after their 200 or has not truncated its log yet. `recover` reports them as lost, and none returns. Their retries are stored again.

**Cause.** [Holders resent](../decisions/surviving-copies.md) only after a recovery of the log. Without one, a replica truncates its log, or installs the snapshot of its leader, because storage once had those offsets. `recover` needs that node running, so this usually precedes the declaration of the loss.

**Fix.** A replica adds the batches of its log files to its overwritten entries, as *backups*, when it starts, when it sees both storage nodes or all holders of a row shard down, and when a loss is declared. At a usual start it discards them at once, without a write. Otherwise it stores them in the same file, and resends those that a recovery declares lost. Of a partly lost batch it stores the missing rows, as [the holder of a failed run](last-copy-in-a-failed-round.md) does.

An erasure treats these entries like the spill. The replica filters them, and the spill derives the links of the removed records and passes them to the controllers, which hold the completion until they have link tombstones. No new message or file was needed for that: a spill already acknowledges erasures in this way while storage is down.

A shard is different: once the link rows of a trace have expired, an erasure removes its records by their owner, without a link tombstone. The copy in a stopped log has no owners, so it omits what [a retry would](retry-of-a-partly-lost-batch.md). That is a precaution from reading. A scenario for it passed without the omission, probably because a stopped replica keeps the links of the rounds that it has not dropped. Its files can reach 10 s further back than that.

**The first attempt,** ddc8f1b5, was reverted in d9677f87 after four bugs: [erased data in its file](erased-batch-of-an-interrupted-truncation.md), [batches discarded too early](backups-discarded-before-their-resend.md), [erasures held by a storage outage](backups-hold-erasures-during-a-storage-outage.md), and the following one. A trace has its naming record in one partition and children in another. Both storage disks are lost, the rider is erased, and `recover` runs. The first log discarded its batches, with the last copy of the link, and the second resent the children, which were served after `completed`. The last two had one cause: the entries could only be kept or discarded whole.

| Option | Verdict |
|---|---|
| Stop the truncation while storage is down | The log would grow for the whole outage, and no erasure would pass it. It does not help a stopped follower, which gets a snapshot. Not built. |
| Move the batches back into the spill | The spill cannot grow at its start, and storage pulls only that of the leader. Not built. |
| Keep only the entries that the replica knows to be committed | Built first. A follower that stopped 300 ms after the 200 had not stored that commit in 1 of 2 runs. The terms of the leader now decide, or the idempotency table if it has forgotten them. |
| Ask storage before the log opens | Delays each start by a timeout while storage is down. Not built. |
| Filter the batches, and resend their markers at once | A resent marker that cannot be searched commits a read barrier, so an ordinary outage would stop partial reads of spans and logs. Not built. |
| Filter the batches, and hold the watermark until the resend | The collectors would be listed as blockers of every such erasure, and the hold would need its own record to outlast a restart. Not built. |
| **Filter the batches, and derive their links in the spill** | Chosen. It also ends [the blocked erasure on full disks](overwritten-batch-on-full-disks.md). |

**Cost.** A replica reads its log files twice at its start. An outage writes one copy of them, keeps it in memory, and decodes it again for new tombstones, at most once a second. Backups of regrouped batches stay for 30 s after the holders have returned. [Under load](../measurements/cost-of-kept-batches.md), an outage with an erasure a second takes 22 to 61% more CPU time on the collectors.

**Limits.** A running log that truncates before the controllers find the nodes down has no copy left. A log that starts while the storage nodes respond discards its backups, also if their files are damaged ([not if they are missing](backups-confirmed-by-an-empty-replica.md)), and so does one that starts within seconds of the controllers if only a shard is lost. If the naming record of a trace is lost too, its other records return as those in a surviving shard would stay, and the receipt has `links_lost_at`.

**Tests.** `TestRecoveryOfStorageReturnsTheBatchesOfAStoppedLog`, the scenarios `lost-storage-beside-*` and `lost-shard*-beside-a-stopped-log`, and for the four bugs `erasure-across-an-interrupted-truncation`, `lost-storage-beside-a-stale-leader`, `lost-storage-beside-restarted-controllers` and `lost-storage-of-a-split-trace`.
