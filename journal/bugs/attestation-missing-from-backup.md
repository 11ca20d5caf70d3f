# A restore forgot a stolen disk

**Found by** the independent check of the operator's tools.

**Cause.** An attestation enters the ledger at the next completion. Until then only the registry has it, which is in no backup, so later receipts of a restored cluster cited no disk.

**Fix.** The export writes the pair that the next completion would, with a stamp just above the completed one, so earlier receipts keep their bytes.

**Test.** `TestRestoreKeepsAnAttestationThatNoReceiptCitesYet`.

**Cost.** None.
