# A key merge lost links and shared markers

**Found by** the independent checks of links and of recovery.

**Symptom.** After `customer.id` became an alias of `user.id`, an erasure left the children of earlier traces. A job with 12 values of the former key lost its summary records.

**Cause.** Owners and link rows hold the digest and the ID of the key of their time. Filing used only the new key, and so did the test for a shared trace.

**Fix.** An erasure files a digest for each key that was merged into its own. A trace is shared if it is under any of those keys.

Values are not added up over merged keys, because one value has a different digest under each. Five values under each of two keys, all from before the merge, do not make a trace shared.

**A sibling.** With merges in `verify`, and `inspect` looking for every digest of a subject, 18 of 300 simulation seeds failed. A dropped record of a rider who was erased before the merge logged that rider's digest under the other key as a link of "another subject", where no tombstone removed it. Ingest now replaces it with the rider's marker.

**Stored owners.** The independent check of these changes found the rest: a round before the merge had stored the one `user.id` of such a job as an owner, which erases at once. A round now stores no owners for a trace that is shared under any key, and marks its subjects as late. Discovery then decides, so the linked records of a rider with nine sessions in one trace stay visible until the completion. Each round makes one more pass over its traces.

**Tests.** `TestDroppedRecordLogsNoDigestUnderAMergedKey`, `TestLinksFollowPeopleAcrossKeys`. `verify` merges three keys in each run with aliases.

**Cost.** One more tombstone for each merged key. An erasure that 7554404 filed after a merge cannot be repaired, because its value is gone.
