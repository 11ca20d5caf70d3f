# Running nodes used the controllers of another cluster

**Found by** the independent check of the operator's tools.

**Symptom.** Machines at the join addresses formed an empty cluster with the same secret. While the real leader was away, running nodes filed erasures there. Those completed with a receipt, and the rider stayed.

**Cause.** TLS proves the secret, and a call by node ID proves the callee. A call to a join address proves neither the node nor the cluster. Only the membership calls compared cluster IDs, and their refusal made the client keep that target as its leader for every other call.

**Fix.** The transport puts the cluster ID of the data directory into every request, and the callee refuses another one before it looks for a handler. A callee without an ID refuses too: it may be an empty controller that is about to form a cluster, or one that restores a backup. To the caller such a node is unreachable, so it tries the next target and follows no hint. One-way messages always name a node ID.

A starting node used to exit at the first foreign answer. It now exits only if no target can still be its own controller, so it survives a power cut after which the foreign cluster returns first.

**Rejected.** A check in the handshake: either side can get its ID while the connection is open. A check in `HandleOnLeader` alone: it would leave the probes and the streams. Dropping the join addresses after the first map: a node whose controllers were all replaced needs them.

**Test.** `TestRunningNodesIgnoreTheControllersOfAnotherCluster`. Without the fix the filing got a 202. The simulation has the scenario `foreign-controllers`, which failed 10 of 10 seeds without the check.

**Cost.** 8 bytes a request, and a new frame kind in protocol version 3. The refusal of a foreign directory takes 10 s. A starting controller no longer counts an empty one as a witness, so without a quorum of the others it waits the full 30 s.
