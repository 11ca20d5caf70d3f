# An erased batch returned to the disk after an interrupted truncation

**Found by** the simulation, once in about 90 runs of `replaced-copy-returns-without-a-leader`. No release has it.

**How it showed.** An erasure was `completed` while `log/0-9/overwritten` on a collector had 6 records of its subject. All collectors had lost power 0.12 s after the replacement of a storage replica, and came back while both storage disks were lost.

**Cause.** A truncation writes its checkpoint and then removes the earlier files. A node that stops between the two starts with both. It [kept the batches of all its files](lost-storage-ignores-log-files.md) as backups, and wrote them to `overwritten` because no storage replica responded. A replica that starts with such entries acknowledges only what is completed, but it tested for them before it had added the backups. So it acknowledged the erasures of its checkpoint, and that stamp never falls. The filter for entries before the checkpoint did nothing, because the checkpoint is not loaded by then.

The log of the failed run does not show the truncation. That it was under way is an inference: the replacement lets a follower truncate, and a stop at that point gives the same failure every time.

**Fix.** The replica tests for entries when it computes its first stamp. That also covers the entries that Raft reports, and a snapshot replaces, while the replica opens.

A running replica had a similar race, found by reading. It read its files, a truncation passed an erasure, and it then kept the entries above the new checkpoint. A replaced entry of a removed file can have such an offset, and no leader has filtered it. The replica now reads its files again if the checkpoint has changed.

| Option | Verdict |
|---|---|
| Load the checkpoint first, and keep only later entries | Keeps the replaced entries of the obsolete files, and discards what may be the last copy of a batch. Not built. |
| Lower the reported stamp when entries are added | The controllers may have completed the erasure already. Not built. |

**Cost.** After each start, a log acknowledges no pending erasure until a storage replica has responded, or it has checked its batches against that erasure.

**Tests.** `erasure-across-an-interrupted-truncation` failed 10 of 10 seeds before. `TestBatchesThatWereReadBeforeATruncationAreNotKept` has the race.

The mechanism and this fix were reverted, and have [returned](lost-storage-ignores-log-files.md) with their tests.
