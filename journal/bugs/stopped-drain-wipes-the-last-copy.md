# A node that had stopped in its drain wiped the last copy

**Found by** an independent tester (a model), on real processes.

**How it showed.** A storage node goes down during its drain, which ends from the other copy. Both current disks are then destroyed. `recover` asks for that node, and at its start it wipes the last 200 records: 3 of 3 runs each for shards and replicas.

**Cause.** The permission to wipe was committed while the node was down, once its copies were released in the map. It is final, and reaches the node before it reports anything. The checks that a released copy makes before its deletion were therefore skipped.

**Fix.** A draining node gets the permission only after it has deleted each log itself. A storage node must also be running, and 30 s after a return, so that a needed replica is reinstated and it has reported the shards that it could not release. Waiting for the deletion of its storage replicas too was tried: a node that is cut off from the leader then never finished its drain (`drain-of-a-diverged-log`).

**Tests.** `last-copy-in-the-drained-storage` and `last-copy-in-the-drained-shards` counted 0 of 3 records before.

**Cost.** A node that returns during its drain exits up to 30 s later.
