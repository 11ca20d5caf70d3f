# A node could never join recovered controllers after a raise of the link horizon

**Found by** the seed 3000017, in the first 200 seeds that [raise the horizon](../measurements/what-the-seeds-draw.md). It was not shown on real processes.

**Symptom.** A node had joined while the survivor of a later recovery was down. It then logged "a longer link_horizon needs cluster version 3, but the cluster has version 0" for ever, and its replicas were never adopted.

**Cause.** The stored map that a node offers has gated fields: the raise of the horizon, and by reading also those of a recovered log or a rebinding. A booting node learns the cluster version only from a caller, and nobody calls a node that the controllers do not know. So its own transport refused the offer.

**Fix.** Before it offers anything, the node takes the cluster version of its stored map, which was committed.

**Test.** `TestNodeThatTheSurvivorDoesNotKnowOffersAMapWithARaisedHorizon` failed without it.

**Cost.** None.
