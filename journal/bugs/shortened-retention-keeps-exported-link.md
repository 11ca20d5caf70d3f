# A shortened retention left a linked row in an export

**Found by** the independent checks of the operator's tools and of earlier fixes.

**Symptom.** An export preceded an alias. `retention` was shortened, the naming record expired, and after the erasure the export still served the linked record.

**Cause.** Such an export must fail before retention removes its naming records. Its manifest stored that deadline from the retention at its creation, as [the ledger did](raised-retention-outlives-link-evidence.md).

**Fix.** The manifest stores the oldest arrival, and the lowest retention that its holder has had. A first version took the current one, and so served the row after a later raise. During a rolling restart, a lower one applies once the holder has restarted.

**Cost.** A start with a lower retention rewrites each manifest.

**Test.** `TestExportBeforeARuleChangeFailsByItsLowestRetention`.
