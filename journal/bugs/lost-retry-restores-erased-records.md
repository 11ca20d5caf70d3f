# The retry of a lost batch brought back erased records

**Found by** one run of the [seed 2001573](../measurements/seeds-after-the-evidence-fixes.md), as `linked_record`. It was not shown on real processes.

**Symptom.** An erasure removed the linked records of a batch. Both storage disks were lost later, and `recover` declared the batch lost. Its retry stored those records again.

**Cause.** Such a retry was filtered like a first arrival, by the tombstones of that moment. A link tombstone expires after one horizon, and an erasure that removes a regrouped record by its owner after the link rows have expired leaves none. The [restoration of a partly lost batch](retry-of-a-partly-lost-batch.md) already allowed for both, but compared the age of the batch with the current horizon. After a raise, it too brought back a record whose tombstone had expired under the earlier one.

**Fix.** The idempotency record of a lost batch still has its arrival and its drops. From those, the leader decides whether an erasure can have removed a record without leaving a tombstone, and leaves out each such record with a trace ID. The response counts them as erased. They keep their link rows. Both paths take a batch from before a raise of the horizon as too old.

| The lost batch | Its records with a trace ID are left out |
|---|---|
| Was not regrouped | If any link tombstone has expired, and the batch is older than the horizon or had drops |
| May have been regrouped | Also if the ledger has any erasure, and the batch is older than the slack of the link rows, one hour by default |
| Either | Each one that a current tombstone would have removed under the rules of its erasure, or by its owner |

| Option | Verdict |
|---|---|
| Refuse the retry | The sender would lose its records without a trace too, or retry for ever. Not built. |
| Treat every total loss as a partial one | [Tried before](failed-run-after-the-loss-of-all-shards.md): no span returns, even seconds after the loss. |
| Keep the link tombstones from before a loss for the retention | It decides the batches of a storage replica exactly, but not those of shards, whose erasures may have had none. Not built. |
| **Leave out what cannot be decided** | Chosen. Two histories with equal bytes need opposite results, as for a partial loss. |

**Cost.** A cluster with erasures regains no span from a retry that follows its first arrival by over 12 hours, or by over an hour after the loss of every shard. The message of the response says that they match an erased subject, because a replay must have the same bytes in every release. A new ingest ID stores them, as a later arrival. Other batches pay one comparison.

**What is left.** A retry whose idempotency record is lost too equals a new batch, and is filtered as one. That is from reading. Two [sequences of losses](retry-after-two-losses.md) were fixed later.

**Tests.** The six scenarios `*lost*-retry-after-*` counted the erased record before the fix. The two `*-within-the-horizon` require every other record.

**Changed checks.** The simulation lets the retry of a lost batch omit records with a trace only if its response counts rejected records, and links can have expired or the trace has an erased person: `TestOnlyTheRetryOfALostBatchMayOmitRecordsWithATrace`.

The `unexpected_record` of the seed 2001336 was a gap of the check. A batch got a 503, was stored and exported, and was lost. Another payload took the freed ID, so the 409 of its retry was right, and so was the export. Such a 409 now shows only that no later read has the batch: `TestConflictIsFinalUnlessALossHasFreedTheID`. That rests on the reading of the first history, which did not repeat.
