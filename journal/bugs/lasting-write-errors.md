# A write that kept failing was invisible, and nothing moved

**Found by** the independent checks of durability and of recovery.

**Symptom.** With 256 KiB free on the leader of a partition, every query of the cluster got 503 for as long as the node ran. A follower whose `wal/` was immutable stayed `active` and blocked erasures beside a spare collector. The health was `safe` in both cases.

**Cause.** The log, the segment builder, Pebble and the pull loop of storage retry a failed write for ever, on the assumption that the error passes. No report carried the error. The only handover for a disk needs a stalled log, and small log writes still succeeded.

**Fix.**
- `diskspace.ErrorTracker` records each retried operation. After 3 s without a success the heartbeat carries the error, `write_error` of the node shows it, and the data health is `degraded`. That covers logs, spills, storage replicas, both databases, and replicas that cannot be opened or removed.
- A write error, and a disk below its reserve, move the leaderships to a replica without one. A controller leader whose database waits for space hands over by itself.
- After `repair_delay` the replica is replaced, if enough nodes have sound disks. Such nodes alone take new replicas, or the rebalancer would move one straight back.
- A released log whose write fails compares itself with the leader at once. It would never apply what it cannot store.

**Rejected.** Setting `Failure` destroys an intact replica without waiting for a third copy, and disks fill together. A report for a replica that is not open would pass for an empty log in a recovery, so the errors are a list of their own. A handover that the partition leader decides alone would be undone by the preferred leader after 5 s.

**Tests.** The scenarios `leader-cannot-spill` and `unwritable-replicas`, `TestRetriedWriteIsTrackedUntilItSucceeds`, `TestFailedRemovalIsReported`. The handover of the controller leader has no test: the simulation stops a node whose database meets a full disk.

**Cost.** Fields in the heartbeat and the status. A storage replica that waits at the disk reserve counts as a write error too, so a full cluster is `degraded`. A node without any free space still blocks erasures until it has some or is drained, because it cannot store the tombstones.
