# An added backup kept a shorter retention

**Found by** an independent tester (a model), on real processes.

**How it showed.** Backups had a retention of 100, 200 and 300 h. After the first was restored and the others were added, it was 200 h. With files of 0.4.0 it stayed at 100 h. Records would have expired early.

**Cause.** The audit event of the first raise counted as a later change by an operator. The audited changes of a backup without `e/settings` were read only by a new cluster.

**Fix.** A raise is no change by an operator. The node that sends a backup adds the missing `e/settings` from its audit events, so a restore and an added backup take one path, and the leader scans no audit log at its formation.

**Test.** `TestEachAddedBackupRaisesTheRetention` failed with 1000h. `TestBackupWithoutSettingsYieldsItsLastAuditedChanges` now checks the added pair.

**Cost.** The sender decodes the pairs of a backup once more.
