# A round took records past the upgrade scan

**How it showed.** An independent tester (a model) found it on real processes. Release 0.4.0 stored 300,000 logs with their trace ID in an attribute, and a round took that backlog just after the finalization. The scan ended, and 46 and 54 of a rider's 60 addresses had no trace and outlived the erasure. The decision had listed this limit as a matter of seconds, but it covers all that a round takes.

**Cause.** A split copies trace IDs, and its output has the new rule version, so the scan omits it.

**Fix.** A split refuses a segment that the scan has not passed, and the round is repeated. The failure suspects no node, because the driver would avoid it for minutes. Resolving the IDs in the split lost: the join has already received the sorted IDs of the segment.

**Test.** `TestRoundWaitsForTheUpgradeScanOfItsSegments`.

**Cost.** After the finalization, rounds fail until their sources have scanned the records above the frontier. A source that cannot rewrite a segment delays them for as long as it delays the upgrade. Not measured at full size.
