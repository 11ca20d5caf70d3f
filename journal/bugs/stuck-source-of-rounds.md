# Rounds chose a source again that could never supply its rows

**Found by** an independent tester (a model).

**Symptom.** One of four storage nodes could not open connections to the other three. The frontiers of two of six partitions stopped, although their other replica was healthy.

**Cause.** The split of that source failed, because it could not read the results of the joins. The failure blamed the node that it had tried to read from, and the round committed without the source. So the source never became a suspect, and its own copies of the runs even cleared it.

**Fix.** A source whose split has failed that way, while the blamed node was not lost, is *stuck*. For 2 minutes any other current replica is preferred, also a suspect. If both replicas are stuck, they take turns. A late split does not count, so load moves nothing.

**Test.** `TestRoundsLeaveASourceThatCannotReadItsJoins`.

**Cost.** While the fault lasts, the partitions of that node miss one round in every 2 minutes.
