# The scheduled export replaced the last copy of a tombstone

**Found by** the independent check of the operator's tools.

**Symptom.** After a rollback of all nodes and one new erasure, `ledger export` replaced the only file with the lost tombstone.

**Cause.** The export compared only the last delta. That is usually a link entry, whose delta is two sequence numbers and so is equal in both histories.

**Fix.** `head_digest` covers all deltas. The export computes it in the same pass, and on the same version of the state, as the digest at the sequence of the replaced file. The pass runs in the stream, because the call before it has a timeout that a ledger of years would exceed. A restore that moves tombstones to new sequences records the digest of its backup, which may then be replaced.

A header of an earlier release has only the last delta, and is compared as before. That affects the first export after the upgrade.

**Test.** `TestBackupOfAnotherHistoryIsKeptAndKeepsItsIdempotencyKeys`.

**Cost.** An export reads the deltas twice, and sends its first byte after the first pass. After a fork, a backup that is older than the added one is refused too, until it is added. The keys `e/merged/`.
