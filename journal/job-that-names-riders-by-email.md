# An erasure removes the riders that a job names only by email (open)

**Found by** the work on [second identifiers](second-key-erases-other-riders.md), which left this case.

**Symptom.** A trace has one record with `user.id=r-1`, and twelve that each have only the email address of another rider. Erasing `r-1` removes all thirteen.

**Cause.** Under `user.id` the trace has one value, so it is not shared, and an address does not keep a record from a link of `user.id`.

**Why it is open.** The records do not say whose addresses they have. A rider who invites twelve friends writes the same trace, and there the erasure must remove all of it. "Shared under any key" would keep that trace, so it exchanges the loss of others' records for an incomplete erasure. A job that also logs each rider's `user.id` is safe.

**Test.** `TestErasureKeepsRidersThatAJobNamesOnlyByEmail`, an expected failure.
