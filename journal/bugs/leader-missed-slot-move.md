# A leader that had missed a slot move refused batches without the controllers

**Found by** the independent check of the changes.

**Symptom.** The leader of partition 0 was paused for 3 s during `add-partitions`, and resumed after the controllers had died. 15 of 30 batches got 503 `slot N is not open in partition 0` until the controllers returned.

**Cause.** [The earlier fix](missed-slot-move.md) assumed that the leader has the new map. This one got the leadership back with the seal in its log, but with a map that lacked the new partitions.

**Fix.** A node whose heartbeat times out takes the newest map of 4 random nodes. Declining the handover would not cover an election. A map is not passed across a recovery of the controllers, while it is provisional, or to a node that it lists as quarantined or decommissioned: that node would skip its verdict.

**Tests.** `TestRegressions/leader-missed-slot-move`, `TestPeerGetsMapOnlyIfItNeedsNoVerdict`.

**Cost.** 4 calls of `membership.read_map` for each heartbeat that reaches the last second of its timeout. The batches are refused until then, for 3 s in a small cluster.
