# A raised retention outlived the link evidence of the ledger

**Found by** the independent check of the operator's tools.

**Symptom.** After an alias and one erasure, `retention` was raised from 50 s to an hour. Once the old retention had passed, a second erasure left a linked record, or removed the summary of a shared trace.

**Cause.** Retained links and shared traces stored a deadline from the retention of that moment. Records expire by the current one.

**Fix.** They store the uptime of their creation, and the leader computes a cutoff from its current settings. An entry of an earlier build has its deadline there, so it stays for a second retention.

**Siblings, by reading.** Link tombstones and the lookups of downloaded traces also store deadlines, but from `link_horizon`, which is what was promised at their time. They are unchanged.

**Cost.** None.

**Test.** `TestLinkEvidenceExpiresByTheCurrentRetention`.
