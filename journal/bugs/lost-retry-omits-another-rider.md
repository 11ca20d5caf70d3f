# The retry of a lost batch omitted the record of another rider

**Found by** the seed 5000171 at 0b66da4a, as `rejected_count` and `missing_record`. It was not shown on real processes.

**Symptom.** Record 228.0 names rider 60, who is never erased. Its trace also mentions riders 22 and 23, which that identity vetoes. The erasure of rider 22 was filed at cluster version 2. Row shards were lost later. The retry of batch 228 got a 200 with 6 rejected records, and 228.0 was among them.

**Cause.** Such a retry [leaves out](lost-retry-restores-erased-records.md) what an erasure may have removed. That was decided by the trace and the age of the batch, and rarely by the record. `View.MayHaveRemoved` accepted every record of a trace with a shared tombstone or a release. An old batch, a batch with drops and a lost link shard each took every record with a trace ID.

**What an erasure can remove.** Each removal for a trace, at ingest, by an owner or by a link tombstone, passes `linkCheck.isLinked`. The fast paths of a scrub take only rows that name nobody. That function keeps a record with an identity of `user.id` or of another party, against a subject of any key and under any protection. It has three exceptions:

| Exception | So the record counts as linkable if |
|---|---|
| A stored record is judged by the rules of the erasure | Any version of the rules since the first erasure does not read that identity. After a recovery of the controllers that precedes the first known erasure, every version counts. |
| An erased ID with affixes is no identity in its own trace | Its identities are all such forms of any erased ID |
| Release 0.2.0 let `user.id` keep nothing against another key | That release has erased anything, and the record has no identity of another party |

**Fix.** `View.MayBeLinked` decides that from the record and the rules alone. It replaces "has a trace ID" in every condition of a retry, a log and a failed round. For the records without an identity, three kinds of tombstone no longer count as a shared trace:

| Tombstone | Counts as | Why |
|---|---|---|
| The release of an owner before its erasure | Nothing | `removeInvalidatedOwners` takes that owner from every copy first. |
| Another vetoed release: a deferred link | A stored owner | Its trace was not shared, so each erased subject has a tombstone. |
| The vetoed pending marker of a mention | Nothing | A marker is no owner. Cluster version 3 already said so with `WasAlwaysVetoed`. |

The check also read only the last tombstone of each key in a trace with over 32. A lasting veto could so hide a stored mention, and the retry would restore a record that this had removed. It now reads all: `TestManyLastingVetoesHideNoStoredMention`.

**Traces with several erased riders.** The guess that an erased rider counts twice towards the 8 values was wrong. A build that printed the deciding tombstones of the seed 5000033 showed vetoed releases of identities: links that were deferred during the scan of the upgrade. The other printed traces had released mentions, or 9 values.

| Seed | Runs that omit records before | After |
|---|---|---|
| 5000171 | 8 of 8 | 0 of 12 |
| 5000033 | 16 of 20 | 0 of 12 |
| 5000103 | [5 of 22](lost-retry-after-a-released-mention.md) | 0 of 12 |

Half of the later runs had the fix without the rule for pending markers and the stricter check. 7 of those 12 runs of 5000033 failed on [a record that a disk had](replaced-log-is-destroyed-with-its-batches.md).

**Earlier attempts.** Counting a vetoed tombstone as a stored owner unless it is a release left 5 of 5 runs failing. Ignoring all releases passed 4 of 4 and was not committed, rightly: a deferred link can follow the erasure that has applied its owner.

**What is left.** A record without an identity is still left out of a shared trace with an erased person, whose other erased subjects may have no tombstone. So it is beside a mention that discovery has found vetoed below cluster version 3, unless the filing had released it. That tombstone has the same bytes whether a round has stored the mention before its veto, or none has: `WasAlwaysVetoed` is a new field, which needs that version. The seed 6000188 fails on this in 3 of 4 runs, and the check does not excuse it. `TestRowIsRestorableBesideALastingVetoBelowClusterVersion3` is the expected failure.

**Tests.** `TestSharedTraceMayHaveLostExactlyTheRowsThatAnErasedOwnerRemoves` compares both functions with the removal of stored rows. It failed before the fix, as did `TestReleasedMentionHasRemovedNoRowOfAnotherRider`, `TestOwnerThatIsReleasedBeforeItsErasureHasRemovedNoRow` and the scenario `retry-in-a-shared-trace`, which counted 344 of 400. That scenario also requires that the erased record of its batch stays absent.

**Changed checks.** No exemption of the simulation covers a record with an identity any more, unless that can be under an added alias: `TestNoRetryMayOmitARecordWithAnIdentity`. An added alias no longer excuses a record that names nobody.

**Cost.** One scan of a retried record for each version of the rules, where it was left out before, and one read of the start of the tombstone journal. No format changes.

**Review** by an independent tester (a model). The changed checks are [accepted](retry-ends-the-return-of-a-log.md). The seed 6000763 had failed once before this fix, on the record of a rider who was never erased, in a trace with 8 riders around an upgrade. That fits a deferred link, but the run printed no tombstones. Its other failure, a download under `unchecked_exports`, was [one of the check](export-misses-the-upgrade-scan.md): the saved history passes since that was corrected. The seed then passed 16 of 16 runs.

On real processes, 12 runs stored about 470 records in 60 random traces, interleaved erasures with rule changes, lost shards and retried concurrently. They covered affixes, aliases, exempt keys, patterns, other parties, emails, sessions, an expired `link_horizon`, recovered controllers and data of release 0.4.0. No erased record returned, and none with a plain identity stayed absent. A build whose `MayBeLinked` is always false restored 54 erased records.
