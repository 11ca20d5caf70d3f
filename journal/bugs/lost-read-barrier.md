# A recovery of the controllers loses a read barrier

**Found by** the simulation, in 1 of about 50 runs of a scenario that rolls the controllers back while storage is down.

**Symptom.** A late link is acknowledged behind a read barrier, because no link row can be read. The controllers are then restored to before that barrier. Queries return the linked records until the next discovery finds the pending marker. A link tombstone of a healthy cluster was lost in the same way.

**Cause.** The 200 waited for no node to fetch the entry, so nothing proved the restore. Reads did not wait for the nodes' reports either. And a barrier is an empty entry, which the adoption does not take.

| Option | Result |
|---|---|
| Append a barrier if a node's tombstone set has an empty entry in the gap | Built. It failed in 12 of 12 runs, because no node had the entry. Not kept |
| Append a barrier after every recovery | Kept. It fixes `--recover-controllers` and a detected rollback |
| Log the entry in the partition before the 200 | Not built. An erasure entry is a cut, for which the batch would wait seconds under load |
| Two log replicas of the partition store the entry in their tombstone sets before the 200, and reads wait for the rollback check | Kept. A complete read needs a quorum of that log, which then proves the restore |
| Controllers that have started act as if a barrier were open while two log replicas of a partition are silent | Kept. Without it, partial reads returned the record from a shard in 4 of 4 seeds |

**Cost.** After a recovery, no span or log is read until every node has joined or is attested. A batch with a late link waits for one more call and fsync. After a start of the controllers, reads wait up to 4 heartbeat intervals for a silent node. If a partition has no quorum then, as after an ordinary power loss, partial reads return no span or log until it has one.

**Tests.** `TestReadsWaitForDiscoveryAfterLostSequences`. The scenarios `lost-read-barrier` and `lost-link-tombstone` each failed in 4 of 4 seeds, and pass in 10 of 10. `read-barrier-without-witnesses` covers the last row. `retry-during-a-lost-erasure` runs beside its workload again.

On real processes, with the controllers killed right after the 200, 82 of 202 counts had the linked record after a lost barrier, and 83 of 201 after a lost link tombstone. With the fix, none of 192 and 193 had it (one run each).
