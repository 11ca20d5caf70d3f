# An erasure that was open at the upgrade left linked records

**Found by** the independent check of the operator's tools.

**Symptom.** 7554404 accepts an erasure while its collectors are down. After the upgrade it completes, and 5 regrouped children with `user.id=anonymous` stay.

**Cause.** The old sweep took the placeholder for another rider, kept those records and removed their owner. The link rows still said that their round had the owner, so the new discovery left that round out of the link tombstone. The upgrade repeats only the link tombstones that exist.

**Fix.** A search [reads the records from before the rule change](retry-erases-old-shared-trace.md), and its tombstone covers each round that has one. 0 of the 5 stay.

**Not repairable.** If the link rows of a trace have expired and the old sweep has removed its naming record and owners, nothing ties it to the person. The changelog claimed those traces too, and no longer does.

**A lead that was no bug.** `appendQueuedLinks` makes a repeated link tombstone cover all rounds. The upgrade needs that for the same stripped owners, and the rounds of a backup may be another cluster's. It reaches only records of an unshared trace of the erased person, which may link beyond the horizon.

**Cost.** That search reads more records. Its time was not measured.

**Test.** `TestTombstoneCoversTheOwnedRoundsBeforeARuleChange`.
