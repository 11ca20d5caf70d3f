# An export replaced the only copy of a revocation

**Found by** the independent check of the operator's tools.

**Symptom.** After a rollback of all nodes that lost no erasure, the scheduled export replaced the backup. A revoked token stayed valid, and a receipt omitted a download.

**Cause.** The export compared only deltas. Revocations, downloads, attestations and audit events take no sequence.

**Fix.** The request names the ID of the replaced backup, and the audit log must have its export or its restore. The export event is committed after the state is read, and a restore merges events last, so either event implies all content. That also holds after a later backup is added. A digest of the other keys was rejected: trace sets are deleted and merges renumber events, so a ledger with every entry would not reproduce it.

**Test.** `TestBackupWithOnlyALostRevocationIsNotReplaced`.

**Cost.** A backward scan of the audit log to the last export. A rollback that lost only the export event is refused too, as is a backup that 7554404 never confirmed. A client that sends no `id` gets only the comparison of deltas.
