# A leader whose appends reached nobody kept its partition

**Found by** an independent tester (a model).

**Symptom.** Packets above 1,400 bytes were lost at one node. Its two healthy followers elected nobody, and a third of the batches and all counts through them failed. A controller leader with slow fsyncs stayed too.

**Cause.** Raft heartbeats are small and have their own connection. A handover needs a follower that has caught up.

**Fix.** A leader [steps down](../decisions/stalled-links.md#raft) if its links to a quorum are stalled, and does not campaign for 5 s. A controller leader whose disk counts as slow hands over, as a delayed one does.

**Tests.** `TestLeaderWhoseLargePacketsAreLostIsReplaced`, `TestLeaderWithSlowFollowersStays` and the scenarios `partial-lost-*`.

**Cost.** The batches in flight at such a leader get a 503 with an unknown outcome.
