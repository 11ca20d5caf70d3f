# An overwritten batch blocked erasures on nearly full disks

**Found by** the independent check of the changes, after [the file of overwritten entries](restart-before-a-resend.md).

| Find | Cause | Fix |
|---|---|---|
| With 12 MiB free, one log line blocked every erasure | The leader refused each resend below half of `disk_reserve` | An overwritten batch may take seven eighths of that headroom |
| A holder with 1 MiB free never deleted the log file with the overwritten 6 MB | Presumably the temporary file, which kept that MiB after its write had failed | A failed write deletes it |

The first script now holds, and the second in 4 of 4 runs.

**Cost.** None.

**What is left.** Without any space, the batch still blocks erasures. It may be acknowledged and name their subjects, so it can be neither discarded nor passed. Expected failure: `known-issue-erasure-before-a-resend-on-full-disks`.

**Tests.** `TestOnlyOverwrittenBatchesUseTheHeadroomOfTheLog` and `TestFailedWriteOfOverwrittenEntriesLeavesNoFile`.
