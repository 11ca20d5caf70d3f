# Controllers with conflicting histories have no quorum

**Found by** the independent check of the untested fixes (`resumed_controller`). **Open.**

**Symptom.** A controller leader was paused. A second controller was restored from a snapshot, unwitnessed, and committed with the lagging third. After the first resumed, there was no quorum for the 45 s observed, in 1 of 3 runs. In the other two, the first exited and named its lost requests, as intended.

**Cause**, from the logs. The resumed controller [ignores a contradicting leader for 5 s](resumed-leader-stops-partition.md). Its heartbeat meanwhile makes the controllers adopt what the nodes hold, which restarts the restored one. At that start it witnesses the rollback, so the restored one is quarantined and stops voting. The other two have committed different entries, and rightly refuse each other's votes.

**No fix was tried.** The exit of the resumed controller would leave one voter of three. A quarantined directory would have to keep voting, although it has forgotten votes and entries, or the witness would have to stay silent while it doubts its own log. `--recover-controllers` is the remedy for a lost quorum. It works in this state: `TestControllersRecoverFromConflictingHistories` files an erasure afterwards.

A partition on the same three nodes accepted no batch for the 10 minutes observed, in 3 of 3 runs. In the run that was inspected it had no leader, and `recover` responded that it needs no recovery. `recover` counted two working voters as a quorum, although they refuse each other's votes.

**Fix for the partition.** A log without a leader reports its terms. `recover` treats one that contradicts the longest as diverged, and reports the loss from their last common offset. `TestPartitionRecoversFromConflictingHistories` failed before. In 3 of 6 runs, the retries then added one duplicate. The likely cause is a batch that the shards have from the discarded history; no report says which history those hold. Rejected: stopping one log as diverged without an operator. That too leaves no quorum, so it would still take `recover`.

**That fix lost a retry.** An independent check found that the test accepted a count of 0 after a retry. When the restored node became the seed, it had the idempotency record of a batch whose offset storage had filled from the other history. The retry got 200 as a replay and stored nothing, in 9 of 80 runs. The recovery now declares the offsets after the common one lost, so their retries are stored again: 0 of 80, with a test that requires at least one copy. The price was a duplicate for a batch that had survived, which [a comparison of the rows](../decisions/surviving-copies.md#conflicting-histories) has since made rare.
