# The limits of an exact count of removed records

**Problem.** [The count](removal-count.md) is a lower bound or absent after some faults. [Elections](../bugs/election-makes-a-count-a-lower-bound.md), also [between two completions](../bugs/election-between-completions-loses-counts.md), are fixed, and so is [the first start of a node](../bugs/new-node-makes-a-count-a-lower-bound.md). This entry says what is shown for the other three triggers. No fix of them was built. `TestRemovedCountIsExactAfterARestartAndInABurst` has the first two.

## A number is not enough

Node A removes its copy of a row, and then loses its memory. Node B removes one row too. If both had the same row the count is 1, and otherwise 2. Both histories occur: a row can be on two replicas, or be removed by a partition leader before any other node decodes it. With a durable counter on each node, they have equal bytes and need different results. So an exact count needs the identity of each removed row to outlive the node, or needs the rows counted before any is removed.

| Trigger | What is shown | What is left to try |
|---|---|---|
| A collector or storage node restarts | Its own disk can only help by holding a position of each record of the erased person, which tells when they sent. That file would be written during the erasure, and be a copy that the receipt must cover. A directory that is rolled back to an earlier stop also has an intact file, so the node alone cannot tell that it is complete | The positions in the memory of a second machine before each removal. A scrub would then wait for the network, or go on and report a lower bound |
| A disk is lost while the erasure is open | Nothing on that node can help: with the attestation, the two histories above leave equal bytes in the rest of the cluster | The same |
| More than 1 to 2 million rows on a node | An exact union of sets that arrive from several copies, with repeats, needs space in proportion to them: 80 GB of hashes for each copy of 10 billion rows. Bounded memory only moves the limit, and the disk has the objection of the first row | Sweep a burst in parts that fit, which multiplies its passes and delays the erasures for the sake of their counts |

So no fix is possible in which a node removes rows on its own, and writes nothing about them. That is no proof for the designs of the last column, nor for hiding the rows and counting them before the scrub. Each makes the removal wait for the count, or still ends in a lower bound.

Two cheaper rules were rejected by reading, because each can give a wrong exact count:

- **One restart loses nothing, because another copy had the rows.** A partition leader removes rows when it builds a segment, and no other node decodes them.
- **A node that had not stored the tombstone before its start has removed nothing for it.** A directory that is restored from a snapshot has the same bytes.

## Verdict on each part

A proof here is a pair of histories with equal bytes and different right counts. It holds for the bytes that today's protocol leaves. It does not exclude another protocol.

| Part | Verdict |
|---|---|
| An election | Fixed, unless all controllers restart between two overlapping completions |
| A fingerprint collision hides a row | [Fixed](../bugs/fingerprint-collision-hides-a-row.md) |
| The first start of a node | Fixed |
| A node of 0.4.0 or earlier restarts or loses its disk after a removal | No fix is possible. That program has left the equal bytes of the first section |
| The count is absent, because the lower bound is 0 | It follows from the other parts. A mistyped ID and a lost set of all rows leave equal bytes, and a count may never be falsely 0 |
| A crash or a lost disk after a removal | **Neither a fix nor a proof.** Nothing can be repaired afterwards, by the first section. A protocol that first copies the positions to a second machine, or counts before it scrubs, would be exact. It makes a scrub wait for a peer, but a completion waits for every node anyway, so that is a cost and no conflict with a promise |
| An orderly restart after a removal | **Neither.** The node could hand its sets to a peer after its last scrub. Its successor must then prove that no other boot lay in between, and the control state counts no boots. A mistake there labels a low count as exact |
| A node that was down from before the filing until its start | **Neither.** On its own disk it equals a directory that was rolled back without a witness, or a tombstone journal that damage has cut short. A committed record of its orderly stop, with its last tombstone, and of each start would decide it |
| A burst | **Neither.** Fixed memory cannot hold an exact union of any size, and a node must stay within 1 GiB. But a sweep in parts would need no more memory. It would delay the later erasures of the burst, which the manual excludes only for today's count. Raising the limit of a response from 1 to 2 million rows was rejected: it would pass the test and only move the limit |

In each open part the count is labelled or absent, so the promise of the manual holds.
