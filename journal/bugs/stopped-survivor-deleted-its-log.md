# A survivor that was stopped during a recovery deleted the only copy of a request

**Found by** an independent tester (a model), on real processes.

**How it showed.** An accepted erasure returned 404 and had no audit event, although a controller with an intact disk had it and joined after the recovery. [An earlier fix](recovery-copies-the-log.md) had left this as a limit.

**Cause.** A superseded replica deleted `control/` unread.

**Fix.** It renames the directory, applies the whole log, and adds the result to the cluster as a backup, unless the leader has its last command. A quarantined controller does the same before its wipe. See [the decision](../decisions/superseded-control-logs.md).

**Test.** `TestStoppedSurvivorIsMergedAfterARecovery` failed with the 404. `TestSurvivorWithoutFurtherCommandsIsNotMerged` covers the usual case.

**Cost.** Filings and joins wait during a merge, and later receipts state a possible loss of links and downloads, as after any added backup.
