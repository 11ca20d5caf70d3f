# Keyed digests that outlived an erasure

**Found by** a review of the journal, which admitted both cases.

## Locator runs above 1 GiB

**Symptom.** After an erasure, such a run kept the fingerprints of the other identifiers of erased records, if their segment had expired or moved away.

**Cause.** A rewrite can take hours, so only the erased fingerprints were taken out.

**Fix.** The run is removed, like a smaller one whose rewrite is late. It is derived, and is built again.

**Cost.** Until then, lookups and sweeps probe its segments directly. That can recur with each expired window, and is not measured at that size.

**Test.** `TestLargeRunLosesTheOtherSubjectsOfRemovedSegments` lowers the limit to 0. Without the fix, 63 fingerprints stayed.

## Downloaded identifiers (open)

The controllers keep 64 bits of the keyed digest of each identifier in a downloaded export.

No fix keeps the promise of receipts. An erasure can be filed for any identifier at any later time, and its receipt must list the downloads that held it. So whatever the controllers store must answer that question for ever, which is all that the fingerprints reveal. That includes the session of an erased rider, which can be erased next, and the rider, who can be erased again. With an expiry, each later receipt would list every old download as unchecked.

`TestErasureRemovesTheFingerprintsOfDownloadedRecords` is the expected failure.
