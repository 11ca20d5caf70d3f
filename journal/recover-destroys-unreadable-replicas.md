# `recover` destroys replicas that may hold the last copy (open)

**Found by** the work on [last copies](last-copies.md), which left these two cases. They are shown on the planner, not on processes.

**Symptom.** If no log replica of a partition can be opened, `recover` destroys all three with their spills, which may be intact and hold batches that storage lacks. If the log starts after the end of one storage replica and the node of the other is quarantined, it destroys the quarantined one. It reports the range as lost in both cases, but a copy may have existed until then.

**Cause.** `RecoverPartition` counts a replica with a failure, or on a quarantined node, as no survivor, and `reformLog` and `reformStorage` mark it `destroying`. Neither reports what it holds, and nothing can read a spill without its log.

**Why it is open.** No fix was attempted. A refusal alone would keep the partition down with no way to use the files, and keeping them would hold every erasure. A fix needs a replica that applies the ledger and then serves its segments as a source only.

**Tests.** `TestRecoveryKeepsTheSpillOfADamagedLog` and `TestRecoveryKeepsTheStorageReplicaOfAQuarantinedNode`, both expected failures.
