# Followers spilled past the quota, and then could not free their disks

**Found by** the independent checks of durability and of overload.

**Symptom.** While storage lagged, a collector that followed many partitions held twice `spill_quota`. Followers with small disks filled them. When storage returned, ingest and queries stayed at 503 and erasures blocked, with the health `safe`.

**Cause.** Only the leader's space was checked. And freeing the spill needed three writes: the log entry with the durable offset, its commit by a quorum, and the `state` file.

**Fix.**
- A follower without space that holds records for storage tells its leader each second. The leader refuses batches if that follower's spill is the cause, or if no quorum has space without it. It still logs cuts, erasures and durable offsets.
- A follower's spill leaves half of the reserve, at most 64 MiB, to the log. On a low disk the log is truncated at every cut, also while the spill fails.
- The answer to the report carries the committed durable offset, so the follower drops its spill without a log write.
- On a full disk the `state` file of a store is overwritten in place. It has a fixed length within one sector. A copy-on-write filesystem needs space even for that.

**Rejected.** Deleting the segments before `state` is written failed the model test of the store: after a crash, its start went back. An earlier attempt refused batches for any follower below its reserve. With three nodes that have all roles, one disk that another program fills also stops a storage replica, so every follower spills, and that one disk would stop all ingest. Stopping only the spill fills the disk with log instead. Dropping appends on a full follower keeps the durable offset from committing when both are full.

**Tests.** The scenario `followers-without-space`, `TestEveryLeaderRefusesAtTheSpillQuotaOfAFollower`, `TestDropFreesAFullDisk`.

**Cost.** One peer method. While storage lags, the follower with the largest spill limits the ingest of all its partitions. The spills of all three replicas still merge the same rows after a stall of over half an hour; that costs CPU time and is unchanged.
