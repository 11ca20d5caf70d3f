# A wipe left the records behind a symbolic link

**Found by** a review of the files that no consumer covers.

**Symptom.** `storage/` is a symbolic link to a second disk. The node is drained, or quarantined, and confirms its wipe. An erasure then completes without an attestation, and `inspect` finds 5 of 5 records on that disk (real processes).

**Cause.** The wipe removed the link, not its target.

**Fix.** It first empties `log/`, `storage/`, `shards/` and `exports/`, and fails if a target is missing. The same run then leaves no file on that disk.

**A sibling**, shown only in a unit test. A restored directory can hold a replica that the map no longer lists. If its deletion failed, the node logged that and acknowledged erasures. It now refuses to start, as it does for an export.

**Wrong guess.** That the logs which a successor inherits from a quarantined node escape an erasure. With three restored collectors on real processes, the erasure stayed blocked until `recover`, and no disk had the rider at its completion. `idempotency/` holds only digests and counts.

**Cost.** None.

**Tests.** `TestWipeEmptiesTheTargetOfASymbolicLink`, `TestUndeletableUnregisteredReplicaPreventsTheStart`.
