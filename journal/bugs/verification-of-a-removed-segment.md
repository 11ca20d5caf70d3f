# The verification could report a segment that the store had removed

**Found by** an independent tester (a model), by reading the check for [a deleted file](small-leads.md). Not shown on real processes, and in no release.

**Cause.** A verification pins no segment. The check took `entry.queued != nil` for a segment that is still in its chain, but that field is never cleared. A merge or an expiry between the last read and the `stat` would have logged `segment is corrupt` and raised its metric. No data was affected.

**Fix.** The check reads `isRetired`. It costs nothing.

**Test.** `TestVerificationReportsNoSegmentThatTheStoreHasRemoved`.
