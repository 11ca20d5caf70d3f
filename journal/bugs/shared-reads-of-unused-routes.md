# A node kept the state of every route on which it had read the ledger head

**Found by** an independent tester (a model), by reading. Its size was not measured.

**Symptom.** None was seen. A cluster of 500 nodes has up to 500,000 such routes for each node.

**Cause.** Reads of the head through a peer share a round trip if they have the same peer and origin. That state was never removed, also not for nodes that had left.

**Fix.** It is removed with its last caller.

**Test.** `TestRouteIsSharedOnlyWhileItHasCallers`.

**Cost.** Two short holds of a mutex for each such read.
