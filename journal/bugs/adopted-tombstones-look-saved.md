# Adopted tombstones counted as saved in a backup

**Found by** the independent check of the operator's tools, as a lead.

**Symptom.** After a recovery had adopted tombstones from the nodes, `ledger status` reported no unsaved erasure, and its alert stayed silent.

**Cause.** The status looked for requests above the sequence of the backup. Adopted tombstones have none.

**Fix.** Without such a request it looks for tombstones, and reports the time of the backup.

**Test.** `TestRolledBackControllerReusesNoSequenceOfSilentNodes`.

**Cost.** The status reads the link entries since the last backup.
