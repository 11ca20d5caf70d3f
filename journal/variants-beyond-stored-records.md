# An affixed ID still kept its record in four cases

**Found by** the independent check of the core (the first three), and by reading [the rule for traces of e9dc277](outdated-shared-traces.md).

| Symptom | Cause | Fix |
|---|---|---|
| An export of records older than the horizon kept `user_48213007` after the erasure of 48213007, and the receipt omitted its download (`export_keeps_affixed_id`) | The export took the value for another rider, and dropped the owner, which was the only link | It keeps the owners of a row whose values are variants of those owners. An export of an older matcher with such a row fails |
| The record stayed if the value was in its resource (`affixed_id_in_resource_stays`) | The findings of a resource are cached, so its variants were ignored | The scan for variants caches only the resources that have none |
| A replayed trace of two erased riders kept the variant of the second (`second_erased_rider_keeps_affixed_id`) | A trace has only the pending marker of its earliest erasure | A marker covers the variants of every erasure from its own to its link entry. That bound is the same in every copy |
| A trace of e9dc277 counted as two people if the variant was in a record that was already removed or expired | Derived and retained links have only digests | They carry a hash of each pair of variant and ID as a further owner. Stored records now report theirs in the same form |

**Rejected.** Keeping an export's owners for any value with an affix is simpler. With IDs such as `user_123456`, each receipt would then list the downloads of everyone who has shared a trip.

**The check of that fix** found three more cases.

| Case | Result |
|---|---|
| An export kept the variant if the trace named only the address of the same request (`export_keeps_affixed_id_of_email_trace`) | The row keeps such owners under a key of their own, which no download records. So the receipt lists it only while the export has files |
| A record with the variants of two riders outlived their separate erasures (`record_with_two_affixed_ids_stays`) | Beside a variant of the erased rider, that of an earlier erasure keeps nothing |
| A dry run did not count variants | It does |

**Cost.** An export scans a row with a `user.id` again if its trace has a subject that the row does not name. If that ID has an affix, the erasure of such a subject replaces the part even if the row stays. A large resource with a variant is scanned for each such row. After erasures of e9dc277, each removed naming record is scanned twice.

**A regression that was kept.** In a replayed trace of an erased rider, `55500001-b` goes if 55500001 was erased later, even if it is another person (`late_link_removes_suffixed_rider`). An exact fix needs a marker for each erasure in link rows, rounds and their settlement. The old bug kept an erased rider's ID, which is worse. `TestPendingMarkerKeepsTheVariantOfARiderOutsideItsTrace` is the expected failure.

**What remains.** Eight variants of one ID make its trace shared (`affixed_ids_share_own_trace`). A link row is written for each batch and has only digests, and the ninth value replaces all others with the shared marker. Counting a variant under its ID would merge the riders of a job whose IDs are `12345-ada` and `12345-bob`, whose summary must stay by the rule of 9 values. Not built; `TestErasureRemovesATraceWithEightVariantsOfItsRider` is the expected failure.

**Tests.** `TestRowWithAVariantGoesWithAnErasureOfItsStemAndAnotherOwner`, `TestVariantOfAnEarlierErasureKeepsNoRecordWithAVariantOfALaterOne`, `TestPlannedErasureLinksItsVariants`, `TestRowWithAVariantKeepsTheOwnerOfItsStem`, `TestVariantInAResourceKeepsNoRecordOfItsTrace`, `TestPendingMarkerLinksTheVariantsOfLaterErasures`, `TestDerivedLinkOfTheFirstReleaseHasItsVariants`.
