# The recovery of a standby controller deleted the receipts of the survivors

**Found by** the independent check of the operator's tools.

**How it showed.** Three of five voters were destroyed, and `--recover-controllers` ran on a sixth controller that had stood by since the formation. The two surviving voters then deleted the only copies of every receipt and audit event.

**Cause.** The command asked the others only whether they had a quorum.

**Fix.** It first copies the state of each running controller that has applied more than its own log holds. It skips one that has another term at its commit index, which follows an undetected rollback. It refuses if one has had a later recovery. Those two conditions have no test.

Refusing while another survivor is ahead was the alternative. But the manual lets the operator choose any survivor, so that would break existing procedures.

The first version skipped a survivor that had started in the last 30 s, because that still waits for its witnesses. The independent check of the changes found this. The command now waits up to 40 s for a controller that answers without a running replica, and logs each that it skips.

**Cost.** One call to each controller, about 1.5 s for each that is silent, and the copy. A survivor that is stopped meanwhile is still not asked.

**Test.** `TestRecoveryKeepsTheReceiptsOfOtherRunningControllers`, for a standby and for a voter that was down. The reproduction now gets the same receipt.
