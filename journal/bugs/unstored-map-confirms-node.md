# A failed write of the map confirmed a provisional node

**Found by** a lead of the independent check of the operator's tools, from reading.

**Symptom.** A new node took replicas although one controller could not store the map that lists it. A [recovery from that controller](unknown-node-after-recovery.md) might not know the node.

**Cause.** A heartbeat reported the version of the map in memory as stored.

**Fix.** It also reports that the write has failed, and the leader then keeps the earlier version. The version itself is unchanged, because the detection of rollbacks needs the newest map that a node has seen.

**Test.** `TestControllerThatCannotStoreTheMapConfirmsNoNode`. The case was not run on real processes.

**Cost.** While the disk of a controller is full, added nodes stay provisional.
