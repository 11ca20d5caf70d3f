# A log did not pass an erasure while both storage nodes were down

**Found by** a full run of CI: `TestDamagedRedoLogIsRepairedWithoutASpareNode` and `TestSpillSurvivesCrashesAndErasures` failed. No release has it.

**Cause.** While no storage replica responds, a log [keeps the batches of its files](lost-storage-ignores-log-files.md) as backups, and it held each erasure that matched one. The reasoning was that no erasure completes during that outage anyway. But logs and spills must be scrubbed without storage, and the records stayed on the collectors for as long as it lasted.

**Fix.** If a pending erasure may match one backup, the replica discards all of them, as it did before it kept any. A backup is here an entry that the history of the leader has, and that waits only for storage. The file does not mark backups, and this definition also holds after a restart. Entries that were overwritten or are declared lost still hold the erasure until their resend.

| Option | Verdict |
|---|---|
| Discard only the matching batches | The unnamed records of a trace could return from another batch without the record that links them, and outlive the erasure. Not built. |
| Filter the batches, as a leader does | Keeps the records of everyone else, and is the complete fix. The links of the removed records must then be committed before the log passes the erasure (I13). Not built for lack of time. |
| Keep no backups | Loses those batches also without an erasure. |

**Cost.** If both storage disks are lost and such an erasure arrives before `recover`, the backups do not return. A batch with the links of dropped records counts as matching any erasure. `lost-storage-beside-another-erased-batch` shows the loss as a known issue.

**Tests.** The two above, unchanged. `erasure-across-an-interrupted-truncation` no longer waits for the file of backups, which the holder now does not write. It searches the disk of the holder for 10 s after the completion instead.

This fix let linked records return, and was [replaced](lost-storage-ignores-log-files.md) by the second option.
