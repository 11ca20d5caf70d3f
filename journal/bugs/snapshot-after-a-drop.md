# A Raft snapshot failed when the leader dropped its spill

**Found by** the fault tests, which logged 56 such failures, at most 4 in a row.

**Symptom.** A follower caught up seconds late. Each retry sent the snapshot and the idempotency records again.

**Cause.** The follower read the start of the leader's spill and then asked for that segment. Storage could take it in between.

**Fix.** After such a refusal `Donor.Follow` reads the start again and skips what was dropped. Storage replicas that copy from a peer use the same code. The copy for a snapshot also stops before it takes [the space of the log](followers-without-space.md).

**Test.** `TestFollowSkipsWhatTheDonorDropsAfterItsDescription`.

**Cost.** One more call in that case.
