# `recover` destroyed records that the followers had in their Raft logs

**Found by** [the simulation](../decisions/simulation.md), seed 920497.

**How it showed.** Storage was stalled, and several spill files of the leader were damaged. `recover` answered 200 and reported a range as "damaged in every copy", although only one disk was damaged. The seed stops there. A scenario that continues shows a real loss: 128 of 400 acknowledged records were gone. Without the call, the segment is repaired.

**Cause.** A follower keeps a range only in its Raft log for up to 5 s after the cut. The repair asked only for its spill, found nothing there, and counted the follower as consulted. The controller then accepted the loss, and the leader rewrote its segment from the readable rows. Storage copied that segment.

**Fix.** A log replica describes the offsets that its Raft log holds and its spill lacks. A damage report lists the replicas whose range overlaps it, in `Damage.Unspilled`. The controller accepts no such damage while one of them survives, and an earlier consent does not cover it. This applies to damaged storage segments too. Those replicas stay in `Damage.Consulted`, because a log recovery waits for that list, and a replica without a leader may never build the segment.

**Wrong guess.** The report was first taken for a false one, about a range that the other spills had dropped already. Storage was stalled in that seed, and the scenario loses records.

**Failed attempt.** The first scenario failed in only 2 of 8 seeds, because a donor does not verify a segment that is younger than 10 s. A query now makes the leader read it.

**Cost.** `recover` answers 409 until the followers have built the segment and the repair has run again. Two optional fields extend the unreleased protocol.

**Tests.** The scenario `damage-in-the-only-spilled-copy` of `TestRegressions` fails in 10 of 10 seeds without the fix. `TestRecoveryAcceptsOnlyDamageForWhichEveryCopyWasConsulted` and `TestConsentCoversNoLargerLoss` each have a case. It was not reproduced on real processes.
