# A restored cluster served before it had the link tombstones

**Found by** the independent check of the operator's tools.

**Symptom.** Records of erased traces that a gateway replayed in the first seconds after a restore were stored and returned, while their erasures were `completed`.

**Cause.** A restore only queues link tombstones, because they need new sequences and uptimes. The leader emptied the queue once partitions existed, and the nodes waited only for the end of the restore.

**Fix.** The leader empties the queue first, without partitions. A starting node of a restored cluster asks for the head once the queue is empty, and waits for the tombstones through it.

The earlier start exposed a hazard in `--recover-controllers`, whose adopted deltas queue links while the ledger still continues the lost sequences. No sequence is issued during that step.

**Test.** `TestRestoredClusterHasTheLinkTombstonesAtItsFirstBatch`.

**Cost.** A restored cluster serves later by one commit for each link entry of the last `link_horizon`.
