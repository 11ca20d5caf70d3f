# A restore took outdated settings from a backup of 0.4.0

**Found by** an independent tester (a model), on real processes.

**How it showed.** A cluster of 0.4.0 had a retention of 300 h. A restore of its backup committed 100 h if this release had added a backup before the cluster went back. It committed 200 h if 0.4.0 had added a backup with an earlier change to that value. Records would have expired early.

**Cause.** A restore leaves `e/settings` in the control group. 0.4.0 exports it like any key of the ledger, and it won over the audit events. Those were taken in the order of the log, to which an added backup appends older ones.

**Fix.** The header of a backup has `has_own_settings`, which 0.4.0 ignores and no command carries. Without it, the sender drops the pair and takes the latest change of each setting by its time.

**Rejected.** The higher of the pair and the audited change: it would undo a reduction by an operator.

**Test.** `TestBackupOfAnEarlierReleaseYieldsTheLatestChangeOfEachSetting` failed for both causes.

**Cost.** The sender encodes the blocks of such a backup again.
