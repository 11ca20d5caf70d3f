# The simulation excused more after a loss than the manual does

**Found by** the independent check of the changes, and [the review of changed checks](review-of-changed-checks.md).

| It excused | Now |
|---|---|
| A duplicate or overcount after the loss of all logs, if any storage replica of the run was lost or replaced | The disks are read at the recovery. The batch must also have had a row at a lost position whose outcome no storage replica had |
| A changed answer in the last 200 ms before a restore | 100 ms. The later answers of such a batch must agree |
| Every answer to a retry of a lost batch | Each 200 is compared with each later answer for its ID, and may differ only across a recovery that can have lost it |
| The records of such a retry | A 200 after the recovery requires them, except the records with a trace ID that the manual lists |

If the answer of `recover` itself is lost, the disks are not read and the first bound is the old one. The first and the last recovery of a run bound all of them in time.

They showed bugs in [restoration](../bugs/restoration-beside-an-erased-rider.md) and [after a snapshot](../bugs/retry-after-an-interrupted-snapshot.md), and working out the first bound [a third](../bugs/import-beside-rebuilt-storage.md). `TestRecoveryExemptsOnlyTheAnswersThatItCanLose` shows that the comparison can fail.
