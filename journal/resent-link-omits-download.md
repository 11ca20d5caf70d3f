# A receipt omits a download that a resent batch links (open)

**Found by** the simulation's history checker: `receipt` in 2 of 51 runs of `rollback-behind-a-replaced-storage-copy`. It has not been shown on real processes.

**Symptom.** A batch of a lost history named a rider in a trace, and an export with another record of that trace was downloaded. The batch was resent after the rider's erasure had been filed. That record was erased, but the receipt did not list the export. Both traces named several erased riders, and the receipt of another one listed it.

**Cause**, from reading. The resent records are dropped and leave pending markers. `link.AddOwner` keeps one marker for each trace and key, that of the earliest erasure, and one link tombstone settles all of them. `matchTraceSets` then reports the download for that erasure alone.

**No fix has been tried.** It needs a marker and a link tombstone for each erasure, which changes the bounds of an owner list and how markers are settled.

**Test.** `extractUnlistedDownloads` makes this an intermittent expected failure of the scenarios with an unwitnessed rollback, if the record does not name the subject and a batch of the lost history links it. Any other omission fails them.
