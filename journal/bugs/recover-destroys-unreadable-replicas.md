# `recover` destroyed replicas that held the last copy

**Found by** the work on [last copies](last-copies.md), which left these two cases.

**Symptom.** If the logs of a partition could not be opened, `recover` destroyed their intact spills, with the batches that storage lacked. It also destroyed the storage replica of a quarantined node after the other one was lost. Each of four scenarios counted 0 of 3 records.

**Cause.** `RecoverPartition` took a replica that cannot report its content for one without content.

## Spills

A spill now stays open when its log fails, and its node reports the intact offsets. A storage replica without a leader copies them, and `recover` answers 409 until it has. A spill holds only committed ranges, and the donor scrubs to the floor of the receiver, so the copy is as safe as one from a leader. The spill of a diverged or superseded log is never offered. The failed replica stays a consumer that acknowledges nothing.

If offsets are missing between storage and such a spill, one `recover` gives up only those, and a second re-forms the log.

An earlier guess was that a fix needs a replica that applies the ledger without its log. It does not: the spill need only last until storage has it. Making the spill the seed of the new log was rejected, because it does nothing when an intact but lagging log survives beside it.

## Quarantined storage

A quarantined node could already pass its segments to its next ID, but only without a spare node or with the last copy of a shard. `recover` now requests that, and answers 409 until the successor has reported. The node does not wait for the release of its logs, which needs a leader. An operator who wants to give the replica up attests the node.

**Tests.** The scenarios `spills-of-damaged-logs`, also `-beside-a-seed` and `-after-a-gap`, and `quarantined-last-storage-replica`; `TestRecoveryKeepsTheSpillOfADamagedLog` and `TestRecoveryKeepsTheStorageReplicaOfAQuarantinedNode`.

**Cost.** Such a recovery takes about 10 s longer, plus the copy. Reports gain `intact_spill`, the registry `blocks_recovery`.

**What is left.** The readable entries of a damaged log that are in no spill, the readable pages of a segment that is corrupt in every failed spill, and the log and spill of a quarantined node are still given up. They are within the reported loss.
