# A controller leader that was cut off from storage kept its role

**Found by** the independent check of queries.

**Symptom.** With only the links between the controller leader and the storage nodes cut, both storage nodes were `down`, erasures blocked, and reads through the leader failed for as long as the cut lasted.

**Cause.** Liveness is what the leader hears, and Raft keeps a leader that its followers hear. The relay of reads ignores storage nodes that are down.

**Fix.** While nodes are down, the leader and the other voters ping up to four of them every 3 s. If a voter reaches more of those, and every node that is up, twice in a row, it becomes the leader. The condition on all nodes keeps two controllers with different gaps from alternating.

**Rejected.** Relaying reads past nodes that are down: erasures and rounds would stay blocked.

**Test.** The scenario `controller-leader-cut-off-from-storage`.

**Cost.** Two peer methods, and at most 20 pings every 3 s while a node is down. If no controller reaches every node, the leader stays.
