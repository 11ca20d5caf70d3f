# A replaced log replica is destroyed with the last copy of its batches

**Found by** the simulation: seed 5000033, which recovers the controllers from a stale survivor and loses two storage disks.

**How it showed.** No read returned a batch that the log of the survivor had at `recover`. In the run that was traced, its replica had been moved to another collector while the node was down.

**Cause.** A replica that is being destroyed resends its entries only after a recovery of the log. It neither waits for storage nor returns the batches of lost storage or shards.

**Fix.** It is deleted only once a storage replica has what the leader has left to storage, and every row shard has a running holder. Before that it resends the batches of its log files and its spill that a recovery has declared lost, by the rules of a running replica.

It does not scrub them meanwhile, as the first analysis required. It acknowledges no erasure until it is destroyed, so none completes before the leader has filtered its batches. The missing storage nodes block those erasures too.

**Cost.** Two calls before each deletion. Erasures and drains wait for the replica during such an outage, until `recover` or for up to 30 s after its end. A replica that cannot reach storage waits 30 s.

**Tests.** `lost-storage-beside-a-replaced-*`, `lost-shard*-beside-a-replaced-*` and `lost-shards-of-an-erased-trace-in-a-replaced-log` failed before. The last one and `lost-storage-beside-an-erased-replaced-log` require that nothing erased returns.

**A second failure of that seed.** Before cluster version 3, a vetoed mention has [no flag](retry-beside-a-vetoed-mention.md) that tells it from a shared trace, so a retry leaves out the records of that trace. 8 of 8 runs failed on that. 38f6e094 made the check count such a trace as shared. Two reviews found that this hid [a bug of the product](lost-retry-omits-another-rider.md), so that exemption is removed again.

**Its other failures.** The retries that rejected too many records met [deferred links](lost-retry-omits-another-rider.md). The `unexpected_record` was [a refused attempt that a resend had stored](refused-attempt-stored-by-a-resend.md).
