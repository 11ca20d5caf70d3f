# The resend of an overwritten attempt stored a batch that had got a 409

**Found by** one run of the seed 5000033, as `unexpected_record`. It was not shown on real processes, and no erased record was involved.

**Symptom.** Batches 89 and 90 had one ingest ID. A leader logged 89 without a quorum and was deposed. 90 won under the next leader, and 89 got a 409 twice. From 5 s later, reads returned the records of both.

**Cause.** The deposed leader resends its overwritten entries if another replica has restarted. Such an attempt is discarded if another payload has its ID, unless it follows a diverged log: then it is stored under a new ID. `isInDivergedTail` compared term tags, and the tag of a term is in a later entry than its first. A replica that had applied only that first entry seemed to differ from its leader.

**Evidence.** The log of that run has the resends of the offsets 121 and 122 and none before, and the path for a diverged tail logs nothing. That 89 was at 120 is inferred. A build that waits 1.5 s between the first entry of a term and the next stored the refused batch in 6 of 12 seeds of `resend-of-a-refused-attempt`, and in none with the fix. Without that wait, the scenario passed 12 seeds before the fix too, and 38 runs of the seed did not repeat the failure.

**Fix.** If both logs have a term with the same number and start at the last common offset, and one lacks its tag, they have not diverged. The placement already allowed for that. The other comparisons of tags take a history of storage, which ends at a cut, or follow a divergence that Raft has reported.

**Test.** `TestTermWhoseTagIsNotAppliedYetIsNoDivergence` failed before the fix.

**Cost.** None.
