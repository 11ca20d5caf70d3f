# A long window expired records from before a rule change without their links

**Found by** an independent tester (a model), as a lead from reading: the slack of `link.ComputeRetention` is an hour, and a `window` can be a tenth of the retention.

**Symptom.** Not shown on real processes, which would take a `window` above 13 hours with the default horizon.

**Cause.** Before a store expires records, it retains the links that only a later rule gives them, unless no record from before that rule can be left. That test allowed the retention, one link horizon and an hour. The records of a longer window outlast it, and expired without the lookup, so an erasure could miss their linked records in the next window. By reading, the other uses of the function add the tenth, ask the layout, or concern segments, which span an hour at most.

**Fix.** The test is now `MayLinkStoredRecords`, which adds that tenth.

**Cost.** Expiry looks traces up for a tenth of the retention longer after a rule change.

**Test.** `TestExpiryOfALongWindowMayRemoveOutdatedRecords`.
