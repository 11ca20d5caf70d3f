# A failed run omitted too much, and too little, after a loss of links

**Found by** [a review](../measurements/review-of-the-checks-for-kept-batches.md#seed-4) of the simulation for the first, and by reading for the second.

The run of a failed round can lack the owner that a later round has found. If the link row is lost or has expired, an erasure removes the later copy by that owner and leaves no link tombstone, so the holder of the run cannot see it.

| Bug | Cause | Fix |
|---|---|---|
| Records without an owner stayed absent if their link shard was lost and the next window survived. | The holder assumed that any erasure can have removed them. | An erasure that has completed before the loss was declared has read every link row. While it has a failed run, the holder notes the completed sequence under each current layout without lost links. It omits nothing unless a later erasure exists. |
| An erased record could return. | The holder omitted nothing once every row shard of the two later windows was lost, even if links were lost earlier. It ignored expired links altogether. | Such a loss counts as total only if the holder has seen a layout without lost links. Expired links count like lost ones. |

| Option for the first | Seeds 4, 7, 9 and 10 of `last-copy-in-a-failed-first-round` |
|---|---|
| No omission in a cluster without an erasure | All fail. |
| The completed sequence at the start of the node | Tried. Seed 4 fails: the erasures that waited for the holder complete after its start. |
| **The last completed sequence before the loss** | 4, 7 and 9 pass. In 10 an erasure is filed between `recover` and the return. |

**What is left.** With a later erasure, the stored data does not decide. In one history the lost window took the row. In another, the rounds of that window omitted its partition, the surviving window took it with the erased owner, and the erasure removed it there. Neither leaves a row, a link row or a link tombstone. The frontier of each closed window would decide, but the layout does not store it. That change of format was not built.

**Cost.** The sequence is only in memory, so a holder that restarts after `recover` omits those records if the cluster has any erasure, now also if both later windows are lost and an older one survives. A run whose later windows have expired links now omits its records without an owner or an identity, if the cluster has a later erasure.

**Tests.** `last-copy-in-a-failed-round-before-a-surviving-window` failed before. `last-copy-in-a-failed-round-beside-a-later-erasure` is the expected failure. The second bug was not reproduced in a cluster, since it takes an erasure that completes beside a failed run or a holder that is down for a `link_horizon`. `TestRunLossAllowsForEarlierLossesAndExpiryOfLinks` and `TestFailedRunOmitsARowThatAnErasureMayHaveRemovedByALaterOwner` cover its rule.
