# An export held records that were sent after its 202

**Found by** the independent check of histories.

**Symptom.** The holder was cut off from the collectors for 4 s. The export had 20 records that were sent after its 202.

**Cause.** The holder answered after 3 s, whether or not it knew the end of each partition.

**Fix.** It answers 202 only once the offsets are fixed. After 10 s it answers 503, adds no catalog entry, and the request goes to another query node. The exception for a partition without a leader is gone from the promise.

**Test.** `TestExportIsRefusedUntilItsOffsetsAreFixed`. Before the fix a failed flush followed a 202.

**Cost.** No export starts while a partition has no leader. The 202 also waits for the second flush, which covers the links.
