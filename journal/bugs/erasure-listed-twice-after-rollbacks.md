# An erasure is listed twice after two rollbacks

**Found by** a lead of the work on [added backups](added-erasure-sequences.md).

**Symptom.** All nodes are rolled back, another erasure takes the sequence of a lost one, and a backup adds the lost one under a new ID. The nodes are then restored to the first history, and a backup of the second is added. The erasure is listed under both IDs.

**Cause.** A renumbered chunk does not record its original, so a merge takes it for another erasure.

**Fix.** A chunk is identified by its original last sequence and its request time. One that the ledger already lists is added as a duplicate: its IDs and receipts resolve, but lists, summaries and lookups omit it. Omitting the chunk would answer 404 for an ID that clients have seen.

The stricter test also showed that the receipt of a renumbered erasure changed when its backup was added to another ledger, because it cited a completion of that ledger. It now cites that of its fork.

**Test.** `TestErasureThatABackupRenumberedIsListedOnce`.

**Cost.** Three optional fields, and a key for each renumbered chunk.

**Chunks that 7554404 renumbered** have no original sequence. A fork therefore indexes the chunks above its start by request time, in one scan, and a chunk with the same time, references and tombstones is a duplicate too (`TestErasureThatAnEarlierReleaseRenumberedIsListedOnce`; not run on real processes). Two that 7554404 itself has both listed stay listed.
