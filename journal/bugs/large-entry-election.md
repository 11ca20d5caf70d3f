# A large batch deposed its leader

**Found by** the independent check of durability.

**Symptom.** On links of 200 Mbit/s, a valid batch of 60 MiB got six 503s and caused 12 elections.

**Cause.** Heartbeats and appends shared one ordered connection. An entry that took longer than the election timeout kept the heartbeats of every group from the follower.

**Fix.** Heartbeats and their responses have a connection of their own. Raft allows for reordering, and the commit index of a heartbeat is at most what the follower has acknowledged.

**Test.** `TestLargeEntryOnASlowLinkCausesNoElection`.

**Cost.** One more connection in each direction between nodes that share a Raft group. Appends of other groups still wait behind the entry.
