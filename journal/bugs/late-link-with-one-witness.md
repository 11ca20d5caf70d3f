# A late link succeeds with fewer than two witnesses

**Found by** an independent tester (a model), by reading. It was not seen on processes.

**Cause.** `callWitnesses` returned the joined errors of its calls. If the map of the node listed one log replica, as just after a `recover`, one success and no error passed for two witnesses. A rollback of the controllers could then go unproven.

**Fix.** Fewer than two responses are an error, so the batch gets 503 until the node has the newer map.

**Test.** `TestOneReplicaIsNoQuorumOfWitnesses`.
