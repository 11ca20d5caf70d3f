# A recovery stored the last batch of its seed twice

**Found by** the simulation: 7 of 19 runs of the seed 6000990, once [its missing records](logs-miss-batches-after-an-outage-of-all-nodes.md) no longer ended the check first.

**How it showed.** After the loss of a log quorum, a batch was counted twice although its sender never retried it.

**Cause.** The seed had stopped before it heard of the commit of its last batch. Rounds took that batch, and the storage replicas with its outcome were lost or replaced. The import found no record for it, so the seed took it for an overwritten attempt and resent it whole.

**Fix.** If the leader lacks the ID and the offset is regrouped, the holder first reads the rows at that offset. If some are those of its batch and none is another's, it resends only the idempotency record, with that position, and the rows that a lost shard has taken. Otherwise it resends the batch as before. This needs cluster version 3.

**Cost.** One lookup for each such entry, and one scan if its ID is unknown. That resend waits while reads fail.

**Limit.** Above the frontier, and for a batch that was itself resent, nothing is compared.

**Test.** `lost-shard-and-outcome-of-a-seed`. It counted 99 to 128 of 64 records in 4 of 4 runs before. The seed passed 20 of 20 runs afterwards.
