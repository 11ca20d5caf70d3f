# A recovery during a restore lost a newer tombstone

**Found by** the independent check of recovery.

**Symptom.** A backup was added to a rolled-back controller, and a node with a newer layout started meanwhile. A tombstone that only two other nodes had was never adopted, and replays were stored.

**Cause.** The node started a recovery, which appended a gap in the middle of the restore. The restore still took the ledger for a prefix of the backup, and replaced `e/gaps`.

**Fix.** The skip is refused during a restore, as filings are, and the node repeats its call afterwards. So is the adoption of entries from a gap, which also moved the head. Logged commands of earlier releases must replay as they applied, so the skip has a new field and the adoption a new name.

**Also checked.** `erasure.apply_trace_lookup` and `erasure.upgrade_matcher` were missing from the commands that a leader issues again by itself. A diverged controller that held one exited and asked the operator to repeat it. Both are listed now. A suspicion that a restore does not validate `e/w/` and `e/x/` does not apply: this ledger has no such keys.

**Test.** `TestNoSequenceIsSkippedOrAdoptedDuringARestore`.

**Cost.** Heartbeats of nodes that are ahead of the controllers fail until the restore ends.
