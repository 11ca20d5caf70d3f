# An erasure is listed twice after two rollbacks (open)

**Found by** a lead of the work on [added backups](added-erasure-sequences.md).

**Symptom.** All nodes are rolled back, another erasure takes the sequence of a lost one, and a backup adds the lost one under a new ID. The nodes are then restored to the first history, and a backup of the second is added. The erasure is listed under both IDs.

**Cause.** A renumbered chunk does not record its original, so a merge takes it for another erasure.

**Why it is open.** Clients have seen both IDs, and may hold a receipt for each. Omitting the second chunk would answer 404 for one of them. A fix needs an ID that resolves but is not listed. It was not built.

**Test.** `TestErasureThatABackupRenumberedIsListedOnce`, an expected failure.
