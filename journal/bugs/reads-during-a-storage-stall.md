# Reads gave up on stalled storage after 5 to 8 s of their 30

**Found by** the independent check of overload.

**Symptom.** While both storage nodes stalled for 13 s of every 15, six of ten lookups got 503.

**Cause.** A call ended after 3 s of silence, and the search for another copy after 3 s more, whether the nodes had refused or only not answered yet.

**Fix.** A read that may not be partial keeps asking a silent node until 15 s after the first call that it did not answer. That time is shared by all reads of the coordinator, so in a lasting outage they fail as fast as before and hold no query slots.

**Tests.** `TestReadWaitsForStalledReplicas`. `TestUnreadablePartition` required the first read beside a paused node to fail within 6 s. It now allows that read 21 s, and holds the next one to the 6 s.

**What is left.** After a longer outage, a complete query fails although the spill has the new batches. A sender chooses event times, so storage may or may not hold a match for any query, and the running nodes have the same bytes in both cases. `allow_partial` returns the spill. Expected failure: `known-issue-count-during-a-storage-outage`.

**Cost.** In the first 18 s of an outage of every copy, the 503 comes up to 15 s later.
