# Revoked tokens were accepted by starting and by cut-off nodes

**Found by** the independent check of the operator's tools, and by the manual, which stated the cut-off node as a limit.

**Cause.** A starting node trusted its cached list until its first refresh. Only the controllers supplied revocations.

**Fix.** A node that has joined answers 503 until the controllers have given it the list. When a later refresh fails, it asks 4 random nodes for the IDs that it lacks.

**What remains, and why.** A group of nodes that reaches neither a controller nor any node that does cannot tell a revocation from an outage of the controllers, during which ingest must continue. It accepts the token for the partitions whose quorum it holds, until the cut ends. No fix keeps both promises: the group receives the same messages whether the controllers are down or have revoked the token behind the cut, and must accept it in the first case. A lease on the list of revocations would end all ingest in every controller outage that outlasts it.

**Tests.** `TestStartingNodeAcceptsNoTokenOnItsCachedRevocations`, `TestRevocationReachesANodeThatIsCutOffFromTheControllers`. `TestIsolatedNodeRefusesARevokedToken` is the expected failure for what remains.

**Cost.** One round trip at a start. Without controllers, each node makes 4 calls about every 10 s.
