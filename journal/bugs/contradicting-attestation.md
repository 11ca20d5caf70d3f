# A contradicting attestation was accepted and ignored

**Found by** the independent check of the operator's tools, as a lead.

**Symptom.** Attesting a disk as stolen after it had been attested as destroyed exited 0. Receipts kept saying destroyed.

**Cause.** Any request for a decommissioned node counted as a repetition.

**Fix.** Another fate, or another statement about encryption, is a 409. The statement cannot be replaced, because receipts keep their bytes.

**Test.** `TestRestoreKeepsAnAttestationThatNoReceiptCitesYet`.

**Cost.** None.
