# A count had a provisional row that a new alias selected

**Found by** reading [the fix of another count](count-returned-a-late-linked-record.md). It was not shown on real processes.

**Symptom.** A count with a filter on a subject included a record of a provisional trace, which breaks I14.

**Cause.** After a probe without a provisional row, the count runs again under the newest tombstones of its node. If those have a further alias, the filter matches rows that the probe has not seen.

**Fix.** A count whose rules have changed since its probe probes again. Keeping the earlier rules would not do, because the scan must mask with the link tombstones that follow the change.

**Test.** `TestCountHasNoProvisionalRowThatAnAliasSelectsAfterItsProbe` counted 2 instead of 1. Its first version passed without the fix: a lookup whose first run finds nothing returns that, and never probes.

**Cost.** One more probe for a read that meets a rule change.
