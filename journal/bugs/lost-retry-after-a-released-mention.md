# After the upgrade, the retry of a lost batch omitted the record of another rider

**Found by** the seed 5000103 at 0b66da4a, as `missing_record`. It was not shown on real processes.

**Symptom.** Record 104.2 names rider 28, who is never erased. It vetoes the next batch's mention of the erased rider 3. Both arrived at cluster version 2. After the upgrade, `recover` declared the batch lost with both storage replicas. Its retry got a 200 that counted 104.2 as erased. No record that survived the loss was removed, and the partition at the time of the retry is not involved.

**Cause.** `View.MayHaveRemoved` accepted every record of a trace that has a shared link tombstone or a release (`InvalidatesOwner`). The first [fix for vetoed tombstones](lost-retry-omits-another-rider.md) left releases out. With that fix, three failed runs printed the deciding tombstones, and each had vetoed releases for early erasures. By reading, `invalidateVetoedMentions` commits them at the finalization of the upgrade.

| Build, with a check that requires the records of other riders | Failed runs of the seed |
|---|---|
| Before that fix | 4 of 10 |
| With it | 5 of 22 |

**Wrong guesses.** That the missing `WasAlwaysVetoed` of cluster version 2 is the whole cause. And that a tombstone of that version lacks `IsVetoed`: release 0.4.0 encodes it.

**Fix.** It is [that of the seed 5000171](lost-retry-omits-another-rider.md): a release before the erasure of its owner counts as nothing, and another as a stored owner.

**Check.** 38f6e094 made it excuse every record of a trace with a mention that was erased before the upgrade, and the seed then passed 12 of 12 runs. That hid this bug, so the exemption is removed again. `TestReleasedMentionHasRemovedNoRowOfAnotherRider` failed before the fix.
