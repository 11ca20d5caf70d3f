# An election made every open count a lower bound

**Found by** reading: it was a documented limit of [the count of removed records](../decisions/removal-count.md).

**Symptom.** After the controllers elected a leader, each open erasure had a lower bound or no count, although every node still had its removals.

**Cause.** A node that is decommissioned takes its removals along. Only the memory of the leader knew whether that had happened since an erasure was filed.

**Fix.** From cluster version 3, each completion commits the number of such nodes, and the last erasure that was open when it changed. A new leader continues from there. After a recovery of the controllers it still marks all open erasures, because it may not know every node.

**Cost.** One field in `e/state` and in the command, once a node has left.

**Test.** `TestElectionKeepsTheCountExactUnlessANodeHasLeft`.

## What stays open

None of these is shown to be impossible, and no fix was built. `TestRemovedCountIsExactAfterARestartAndInABurst` has the first two.

| Trigger | What a fix needs |
|---|---|
| A collector or storage node starts. That includes a controller leader that has those roles too | Each of the six paths writes the positions durably before it removes a row, also on a full disk, and the node can tell that this file was neither damaged nor rolled back |
| More than 1 to 2 million rows on a node | That file, and a merge of sorted streams on the leader: 10 billion rows are 80 GB of hashes for each copy |
| An election between the completions of two erasures that were open together | The positions of the first completion, which the nodes would keep until the second |
| A disk is lost while the erasure is open | The positions on a second machine before the removal |

Two cheaper rules were rejected by reading, because each can give a wrong exact count:

- **One restart loses nothing, because another copy had the rows.** A partition leader removes rows when it builds a segment, and no other node decodes them.
- **A node that had not stored the tombstone before its start has removed nothing for it.** A directory that is restored from a snapshot has the same bytes.
