# A round took the rows of a lost history

**Found by** the independent check of elections, as a lead: a peer can copy from a storage replica that no leader has compared. Reading the other users of such a replica led to the rounds.

**How it showed.** After a restore that no node witnessed, a new leader acknowledged batches at offsets that storage already had. The storage nodes then returned, and reached the controllers but no collector. A round regrouped their old rows and moved the frontier past the new batches. Of 6 acknowledged records, three seeds of the simulation counted 5, 6 and 7. Real processes lost all 100 new records and had 440 of 300 old ones, with health `safe`. With the fix they have 100 and 300.

**Cause.** A replica that no leader had compared asked one, and served its reader if none answered. Only [discovery](discovery-in-a-lost-history.md) insisted on the answer. The flush of a round proves that the controller reaches the leader, not that the source does. And a replica counted as compared for ever, although one that is cut off misses a rollback just like one that is down.

**Fix.** Rounds, discovery, and the copies and merges that a peer takes all need a comparison of the last 5 s. So does a repair by a storage replica that has a leader. Without one it proceeds, because `recover` waits for repairs.

**A wrong guess.** An earlier script stopped the leader instead of cutting it off, and showed nothing: without a leader the flush fails.

**Cost.** One call for each segment that a peer copies. A storage node that has not reached a leader for 5 s supplies no round and no discovery for that partition. If both replicas are cut off, those wait until the leadership has moved.

**Tests.** The scenario `rounds-beside-unconfirmed-storage`, and `TestLogRecoveryIsCrossedWithTheRecordsOfAJoiningPeer` for the copy.
