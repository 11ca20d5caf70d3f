# An affixed ID still kept its record in four cases

**Found by** the independent check of the core (the first three), and by reading [the rule for traces of e9dc277](outdated-shared-traces.md).

| Symptom | Cause | Fix |
|---|---|---|
| An export of records older than the horizon kept `user_48213007` after the erasure of 48213007, and the receipt omitted its download | The export took the value for another rider, and dropped the owner, which was the only link | It keeps the owner whose variant the row has. An export of an older matcher with such a row fails |
| The record stayed if the value was in its resource | The findings of a resource are cached, so its variants were ignored | The scan for variants caches only the resources that have none |
| A replayed trace of two erased riders kept the variant of the second | A trace has only the pending marker of its earliest erasure | A marker that has replaced another covers the variants of every erasure from its own to its link entry. That bound is the same in every copy |
| A trace of e9dc277 counted as two people if the variant was in a record that was already removed or expired | Derived and retained links have only digests | They carry a hash of each pair of variant and ID as a further owner. Stored records now report theirs in the same form |

**Rejected.** Keeping an export's owners for any value with an affix is simpler. With IDs such as `user_123456`, each receipt would then list the downloads of everyone who has shared a trip.

**The check of that fix** found more cases.

| Case | Result |
|---|---|
| An export kept the variant if the trace named only the address of the same request | **Open.** An attempt kept such owners under a key that no download records. The erasure of each then withdrew a part without an erased row, and audits found such an owner after its erasure, for a reason that was not traced. Seed 953309 failed 9 of 75 runs with it and none of 75 once it was undone. `TestRowWithAVariantGoesWithAnErasureOfItsStemAndAnotherOwner` is the expected failure |
| A row with a variant kept every owner of its trace, so another rider's receipt listed its download | A regression. It keeps only the stem |
| A record with the variants of two riders outlived their separate erasures | Beside a variant of the erased rider, that of an earlier erasure keeps nothing |
| A dry run did not count variants | It does |

**Cost.** An export scans a naming row again for each subject of its trace that the row does not name. A trace with several erased riders can get a link tombstone for each.

**A second regression.** At first every pending marker covered all later erasures. A replayed trace then lost the record of `55500001-b`, another person, once 55500001 was erased. A marker now has a flag if it has replaced another, and a link tombstone settles only the markers that it covers. If one batch names two erased riders in a trace, the variant of a third still goes: `TestMergedPendingMarkersKeepTheVariantOfAThirdRider` is the expected failure. The old bug was worse. In the same traces it kept any cache key with the second rider's ID, whereas this one needs a further person whose ID is an erased ID with an affix.

**What remains.** Eight variants of one ID make its trace shared. A link row is written for each batch and has only digests, and the ninth value replaces all others with the shared marker. Counting a variant under its ID would merge the riders of a job whose IDs are `12345-ada` and `12345-bob`, whose summary must stay by the rule of 9 values. Not built; `TestErasureRemovesATraceWithEightVariantsOfItsRider` is the expected failure.

**Tests.** `TestPendingMarkerKeepsTheVariantOfARiderOutsideItsTrace`, `TestLinkTombstoneLeavesThePendingMarkerOfAnotherErasure`, `TestVariantOfAnEarlierErasureKeepsNoRecordWithAVariantOfALaterOne`, `TestPlannedErasureLinksItsVariants`, `TestRowWithAVariantKeepsTheOwnerOfItsStem`, `TestVariantInAResourceKeepsNoRecordOfItsTrace`, `TestPendingMarkerLinksTheVariantsOfLaterErasures`, `TestDerivedLinkOfTheFirstReleaseHasItsVariants`.
