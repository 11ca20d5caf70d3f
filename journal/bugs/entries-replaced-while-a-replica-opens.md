# A log replica could acknowledge an erasure past entries that it replaced while it opened

**Found by** reading. No run has shown it.

**Cause.** A replica tested for overwritten entries before it started its Raft group, and took its first watermark from its checkpoint afterwards. A snapshot in between moves the uncommitted entries to their file, and raises the checkpoint. The replica would then acknowledge erasures whose subjects those entries may name.

The interval has disk writes only if the spill has lost files or the log is the seed of a recovery. Otherwise the goroutine must stall while a snapshot arrives and is fsynced.

**Fix.** The test follows the read of the checkpoint, under the same lock. The group reports entries before it replaces them, and nothing removes them before the workers start.

**Test.** None fails without it: a simulated computation takes no time, and the open has no hook in that interval. `erasure-before-a-snapshot-on-full-disks` and `erasure-across-a-restart-before-a-resend` cover both orders outside it.

**Cost.** None.
