# An election made every open count a lower bound

**Found by** reading: it was a documented limit of [the count of removed records](../decisions/removal-count.md).

**Symptom.** After the controllers elected a leader, each open erasure had a lower bound or no count, although every node still had its removals.

**Cause.** A node that is decommissioned takes its removals along. Only the memory of the leader knew whether that had happened since an erasure was filed.

**Fix.** From cluster version 3, each completion commits the number of such nodes, and the last erasure that was open when it changed. A new leader continues from there. After a recovery of the controllers it still marks all open erasures, because it may not know every node.

**Cost.** One field in `e/state` and in the command, once a node has left.

**Test.** `TestElectionKeepsTheCountExactUnlessANodeHasLeft`.

**What stays open** is in [the limits of an exact count](../decisions/removal-count-limits.md).
