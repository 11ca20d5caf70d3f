# Recovered controllers served a subject that only a stopped survivor had erased

**Found by** reading [the fix for stopped controllers](recovery-served-beside-other-controllers.md), which left both cases below as known issues. Neither was shown on real processes.

**Symptom.** A filing is accepted once one collector or storage node has its tombstone. That node was lost and attested, and the controllers were recovered while the survivor with the erasure was stopped. Queries returned its subject until that survivor started. Even without the loss, its ID returned 404 meanwhile.

**Cause.** Reads waited for every collector and storage node, and took an attestation for a join. A lookup by ID took the recovered ledger for complete.

**Fix.** Once a collector or storage node is attested instead of joining, reads wait until every controller has joined or is attested. Reads that always wait for the controllers were built before and not kept; this rule delays none while all data nodes survive. The check is in the read of the ledger head only, so filings and the merge of the survivor do not depend on it. The status, receipt and drops of an unknown ID return 503 while a controller is awaited.

**Tests.** `TestReadsWaitForAStoppedSurvivorOnceADataNodeIsAttested` counted the erased record, and `TestErasureOfAStoppedSurvivorIsNotReportedAsUnknown` got the 404.

**Cost.** After the loss of a data node, reads resume at the attestation of the lost controllers too. The list of erasures still lacks the requests of the survivor until its merge.
