# A log discarded the last copy of a batch before it was stored again

**Found by** repeated runs of the simulation: `lost-storage-beside-a-stopped-log` failed 2 of 17 times. The second cause was found by reading. Both need the loss of both storage replicas, after which a replica keeps [the batches of its log files](lost-storage-ignores-log-files.md).

**How it showed.** After `recover`, the batch that a follower had kept did not return.

| Cause | Fix |
|---|---|
| The holder had the cluster map with the loss before the partition leader did. The leader took the resend for a retry and replayed its first response, so the holder deleted its copy. | Any resend fails, and is repeated, if it gets a replayed response with a position that the map of the holder declares lost. |
| From 30 s after its start, a replica takes the word of the controllers that a storage node is up. A new controller leader reports no node as down until it has detected that again, so a failover released the batches. | The 30 s also start whenever the replica sees every storage node down. |

A map version in the request would let the leader wait instead. That needs a new field and a cluster version, and the response already has the position. Not built.

The first guess was that the attestation, or the recovery itself, ends the state `down` of the old nodes. Reading refuted it: that hint changes only with a heartbeat or a new controller leader.

**Limit.** A replica that has had no word from the controllers for 30 s since then still discards the batches. Not tested.

**Tests.** `lost-storage-beside-a-stale-leader` failed 9 of 10 seeds before, and `lost-storage-beside-restarted-controllers` 10 of 10.

The mechanism and this fix were reverted, and have [returned](lost-storage-ignores-log-files.md) with their tests.
