# An overwritten batch blocked erasures on nearly full disks

**Found by** the independent check of the changes, after [the file of overwritten entries](restart-before-a-resend.md).

| Find | Cause | Fix |
|---|---|---|
| With 12 MiB free, one log line blocked every erasure | The leader refused each resend below half of `disk_reserve` | An overwritten batch may take seven eighths of that headroom |
| A holder with 1 MiB free never deleted the log file with the overwritten 6 MB | Presumably the temporary file, which kept that MiB after its write had failed | A failed write deletes it |

The first script now holds, and the second in 4 of 4 runs.

**Cost.** None.

**Without any space,** the batch then still blocked every erasure. Now its holder filters it after each failed resend, and acknowledges the tombstones that match nothing in it. `erasure-before-a-resend-on-full-disks` timed out before.

**What is left.** An erasure that matches the batch waits for space, with all later ones, and so does any erasure if the batch has the link rows of drops. The batch may be acknowledged, and its links must reach the log before its records go.

**Tests.** `TestOnlyOverwrittenBatchesUseTheHeadroomOfTheLog` and `TestFailedWriteOfOverwrittenEntriesLeavesNoFile`.
