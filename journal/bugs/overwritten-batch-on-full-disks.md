# An overwritten batch blocked erasures on nearly full disks

**Found by** the independent check of the changes, after [the file of overwritten entries](restart-before-a-resend.md).

| Find | Cause | Fix |
|---|---|---|
| With 12 MiB free, one log line blocked every erasure | The leader refused each resend below half of `disk_reserve` | An overwritten batch may take seven eighths of that headroom |
| A holder with 1 MiB free never deleted the log file with the overwritten 6 MB | Presumably the temporary file, which kept that MiB after its write had failed | A failed write deletes it |

The first script now holds, and the second in 4 of 4 runs.

**Cost.** None.

**Without any space,** the batch then still blocked every erasure. Now its holder filters it after each failed resend, and acknowledges the tombstones that match nothing in it. `erasure-before-a-resend-on-full-disks` timed out before.

**An erasure that matched the batch** still waited for space, with all later ones, because the links of the batch had to reach the log before its records went. The holder now [filters the batch and derives its links](lost-storage-ignores-log-files.md), which needs no leader. The removed records count in the response of the batch, but in no drop count: each holder resends the same drops under one ID. `erasure-of-an-overwritten-batch-on-full-disks` timed out before. The scenarios that require the blocker now also make the rewrite of the file fail.

**Tests.** `TestOnlyOverwrittenBatchesUseTheHeadroomOfTheLog` and `TestFailedWriteOfOverwrittenEntriesLeavesNoFile`.
