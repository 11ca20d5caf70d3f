# `recover` destroyed the log and spill of a quarantined node

**Found by** the work on [unreadable replicas](recover-destroys-unreadable-replicas.md), which left this case.

**Symptom.** Storage was down, and all three collectors were restored from snapshots that held every batch. Witnesses quarantined them. `recover` reported that no log survived: 0 of 4 records, and no idempotency record. The same with one restored collector and two destroyed ones.

**Cause.** A quarantined node runs nothing and so reports nothing, and its successor inherited only storage.

**Fix.** The successor inherits the logs and the idempotency database too. The map marks those logs `is_rolled_back`: they open, take no Raft message, and report their last entry and their spill. Where a leader exists they are replaced like any failed log. Otherwise `recover` takes the most recent of all readable logs as the seed, which includes one that a commit witness has stopped.

A rolled-back log can be older than link tombstones that have expired. Its unbuilt batches are then left out, as such segments are; they lie above `may_be_lost_after_offset`.

**Wrong guess.** That inheriting is only a change of the node ID. The successor joins first, and the planner gave it a new replica of the same partition in 2 of 12 seeds; the inherited one then never opened. The new one is now destroyed. Inherited storage replicas had the same race.

**Tests.** The scenarios `quarantined-logs` and `quarantined-last-log`.

**Cost.** `is_rolled_back` in the map and in reports. The first `recover` answers 409 while the nodes rejoin.
