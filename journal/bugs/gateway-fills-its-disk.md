# A gateway that had filled its disk discarded batches as it drained

**Found by** the independent check of the clients.

**Symptom.** With batches of mixed sizes, 8 to 24 of about 500 acknowledged ones never arrived, without a restart. Three runs now lose none.

**Cause.** The Collector's `getNextItem` writes its metadata before it sends a batch, and deletes the batch if that write fails. [The first fix](gateway-restart-with-full-disk.md) let the queue fill the disk and protected only the start. Its test had batches of one size, whose pages always fit.

**Fix.** `reserve-queue-space` writes the queue size that the disk can hold to a file, which `gateway.yaml` reads. So a gateway for which the script has never run does not start.

**Rejected.** Refusing a `GATEWAY_QUEUE_BYTES` that does not fit: a gateway whose disk has filled could then not start to drain.

**What remains.** Other files can still fill the disk, unless the queue has its own.

**Failed attempt.** We gave the queue file its blocks in advance, with `fallocate --keep-size`. Each compaction replaces the file, so 20 MiB were 20 KiB after the next start. Without compaction the blocks stayed, but so did 113 of 200 delivered batches, after the drain and a restart. An erased person's records would stay on the gateway without a limit, which is worse.

**Test.** `TestGatewayQueuesLeaveSpaceOnTheirDisk`. The two tests of a restart now fill the disk after the script has sized the queue, since the queue alone no longer does.

**Cost.** Each signal gets at most an eighth of the disk.

**Later.** The loss cannot be prevented outside the Collector, so the script now refuses a queue on the volume of `/` or `/var/log`. Requiring the directory to be a mount point was rejected, because a subdirectory of a dedicated volume is as safe. `TestCollectorLosesBatchesIfOtherFilesFillItsDisk` is an expected failure, and fails once a Collector no longer has it.

**A third attempt.** The source of 0.165 leaves no setting: `getNextItem` advances the read index in memory before its write, and nothing takes that back, so any failed write loses the batch, also one that is not deleted. A watchdog that stops the Collector at low space was not built, because one `fallocate` of another program outruns it. That leaves keeping other writers away, and the check for that had holes. It compared devices with `/` and `/var/log`, so it passed a shared data volume, and in a container any directory of the host's root volume. The script now refuses a volume with any other file or a world-writable directory, and a bind mount of a subdirectory (`TestGatewayDoesNotStartOnAVolumeWithOtherWriters`). What remains is the override, a later writer with the rights to delete the queue, and volumes that share a pool, as ZFS datasets do.

**A regression of that check.** An independent tester (a model) found that it failed on a dedicated volume if the user could not read the working directory, as after `sudo -u`: `find` cannot return there. It now runs in `/` (`TestGatewayStartsInAnUnreadableWorkingDirectory`).
