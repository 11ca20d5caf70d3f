# A shortened retention left a linked row in an export

**Found by** the independent checks of the operator's tools (`shortened_retention_keeps_exported_link`) and of earlier fixes (`shorter_retention_keeps_exported_rows`).

**Symptom.** An export preceded an alias. `retention` was shortened, the naming record expired, and after the erasure the export still served the linked record.

**Cause.** Such an export must fail before retention removes its naming records. Its manifest stored that deadline from the retention at its creation, as [the ledger did](raised-retention-outlives-link-evidence.md).

**Fix.** The manifest stores the oldest arrival, and the holder adds its current retention. During a rolling restart, that applies once the holder has restarted.

**Cost.** None.

**Test.** `TestExportBeforeARuleChangeFailsByTheCurrentRetention`.
