# What two destroyed disks take with them

The manual states four consequences of losing both copies of something. For each, two histories leave the same bytes on the surviving disks and need different results, so no recovery can be right in both. Each has a scenario.

## The newest batches of a partition

A 200 follows two fsyncs. If those two disks are destroyed at that instant, the survivors equal those of a history without the batch. Only a commit on all three logs closes that window, and then one slow or down collector stops the partition.

The [standby](../measurements/stock-traffic.md#the-standby) widens the window from the lag of the third log to about 3 s. `standby_rate: 0` narrows it again, for 4% of the ingest rate and a fifth more bytes between nodes, and does not close it. The default stays: the promise is two disks at the 200, which the standby keeps. Scenario: `known-issue-both-logs-of-a-batch`.

## A page that is damaged in every copy

Once the logs have dropped a range, its rows are only in the three spills, or later in storage. If the same page is damaged in each, no disk has them. `recover` reports the loss, and a retry [restores it](../bugs/retry-of-a-partly-lost-batch.md). The scenario `damage-in-every-spill-copy` requires that exactly the reported records are missing.

## A retry after a log recovery

Storage can have the rows of a batch whose idempotency record was only in the two lost logs. Segments hold no ingest ID. A batch with the ID A and one with the ID B and equal rows therefore leave the same survivors, and a later request with A must be a replay in the first history and new in the second. The drop counts of those entries are on no surviving disk at all.

| Option | Result |
|---|---|
| Discard what storage has beyond the recovered log | Loses acknowledged records to avoid a duplicate |
| Compare the rows of a new batch with storage | Drops a second batch that is equal but distinct, and fails once an erasure has changed the first |
| Store the idempotency records in segments, and through rounds in shards | Would end the duplicates, but not the lost drop counts. It changes every stored format and the scrub. Not built |

This argument missed an option, and the bug is [fixed](../bugs/retry-after-a-log-recovery.md).

## Linked records of a lost link shard

The link of a trace is only in its link row once the naming record is dropped, scrubbed or in a lost row shard. Two nodes that hold a link shard usually hold row shards too. A surviving record without an owner is then the same whether its trace named the erased subject or someone else.

| Option | Result |
|---|---|
| Block erasures | The link never returns, so they would wait for the retention, and so would those of unaffected subjects |
| Delete every record without an owner whose trace belongs to that shard | Destroys other people's records |
| Derive the links again from the surviving naming records | Restores a part. It needs a round over the whole window before any further scrub, and the receipt must still say `links_lost_at`. Not built |

Scenario: `known-issue-lost-link-shards`.
