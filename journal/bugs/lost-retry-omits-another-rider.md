# The retry of a lost batch omits the record of another rider

**Found by** the seed 5000171 at 0b66da4a, as `rejected_count` and `missing_record`. It was not shown on real processes. **The case of the seed is open.** A neighboring case is fixed.

**Symptom.** Record 228.0 names rider 60, who is never erased. Its trace also mentions riders 22 and 23, which that identity vetoes. The erasure of rider 22 was filed at cluster version 2. Row shards were lost later. The retry of batch 228 got a 200 with 6 rejected records, and 228.0 was among them.

**Cause.** Such a retry [leaves out](lost-retry-restores-erased-records.md) what an erasure may have removed. `View.MayHaveRemoved` accepts every record of a trace with an `IsShared` link tombstone that lacks `WasAlwaysVetoed`, also one with the identity of another person, which no erasure of a mention removes. At cluster version 2, `invalidateVetoedMentions` commits such a tombstone, a release, for a vetoed mention. The product omits too much, and the original check was right. The exemption of 38f6e094 now hides this case from the seeds, and should go with its fix.

| Build | Runs of the seed that omit records beside a vetoed mention |
|---|---|
| A vetoed tombstone counts as a stored owner, unless it is a release | 5 of 5 failed, and the 3 whose histories were read did so |
| The same, and releases of mentions are ignored (not committed) | 0 of 4, without the exemption |

The first row was a wrong guess at the cause. The second was not landed: the release of a deferred link has the same flags and no verdict, and it was not shown that ignoring it restores no erased record.

**Fixed.** The change of the first row stays. If a round has stored a mention before its veto, the records of other people in that trace are no longer left out. Its unnamed records still are. The cost is one scan of each retried record in such a trace, and no format changes.

**Tests.** `TestVetoedMentionHasRemovedNoRowOfAnotherRider` failed before that fix. `TestReleasedMentionHasRemovedNoRowOfAnotherRider` is the expected failure.

**Not explained.** 2 of 8 further runs, one with the exemption, omitted other riders' records from traces with several erased riders, as [seed 5000033](replaced-log-is-destroyed-with-its-batches.md) did. The check does not count those traces as shared. An untested guess is that an erased rider counts twice towards the 8 values, as a subject and as a marker. No test shows it.
