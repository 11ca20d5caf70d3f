# One cut link blocked every erasure

**Found by** an independent tester (a model).

**Symptom.** In a cluster of three, the link between two nodes was cut. Erasures stayed blocked, a third of the batches failed, and the health was `safe`. The same followed when only the storage nodes, or only the controller leader, could not connect to a partition leader.

**Cause.** The planner knew only of failed probes from a collector to storage. The controller leader compared its reach only for nodes that were down.

**Fix.** Each node reports the [links on which its real traffic has failed](../decisions/stalled-links.md). Leaderships move to a replica without a broken link, the controller leader hands over, and a replica that no leader reaches is replaced after the repair delay. The health and the blockers name the link or the node.

**Tests.** `TestThirdNodeLeadsEverythingWhileALinkIsBroken`, and the scenarios `partial-cut-*`, `partial-inbound-cut-*` and `partial-outbound-cut-*`.

**Cost.** A field in heartbeats and a peer method, from cluster version 3. A node dials each peer that it has failed to reach every 4 to 5 s, also one that is down.
