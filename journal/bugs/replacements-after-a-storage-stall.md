# Needless replacements delayed erasures after a storage stall

**Found by** a run on 209 machines for the [refused submission](refused-submission.md), and again on [58 local nodes](recovery-under-load.md).

**Symptom.** 18 paused storage nodes resumed one second apart. Erasures stayed open for another 70 to 87 s, behind a storage replica that was catching up, and five rounds failed with `segment was removed`.

**Cause.** A storage replica is replaced at once if its node is down and the other one is up. The nodes of one outage neither count as down nor return at the same moment. Each new replica copies the whole backlog and holds erasures at its floor. The surplus replica is then destroyed, which fails the round that reads it.

**Fix.** A node that has missed a heartbeat, or has returned in the last 30 s, is no source for such a replacement.

We first carried over only the second condition from that submission. The next run still had 16 new replicas, all registered in the first seconds of the stall, on nodes that were paused too. With both conditions it had none.

**Test.** `TestNoReplicaIsReplacedEarlyDuringASharedOutage`.

**Cost.** If the second node stays down, its replacement starts up to 30 s later.

## After an election

A later run had four needless replicas, and three more to even them out. The controller leadership had moved while the nodes returned, because another controller seemed to reach more of them. The new leader had seen no node return.

The source must now also be caught up with its partition, which needs no memory of the outage. `TestNoReplicaIsReplacedEarlyWhileItsSourceCatchesUp` shows it, and the sources of two older tests now report that they are. While the only other replica lags, a replacement therefore waits, at most for the repair delay. The needless handover remains.
