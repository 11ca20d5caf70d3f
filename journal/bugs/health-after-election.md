# Health was wrong after a controller election

**Found by** the runs on many nodes, which recorded it as a limit.

**Cause.** A new leader has no reports. It counted the replicas of every node that it had not heard from as missing, and reported the data as unavailable.

**Fix.** The status waits until each node has reported or counts as down. A new state `unknown` would answer sooner, but programs that follow the manual do not know it.

**Test.** `TestHealthAfterAnElectionIsNeverWorseThanTheFault`.

**Cost.** After an election with a dead node, the status takes up to 4 heartbeat intervals: 4 s, or 503 for 16 s at 1,000 nodes.
