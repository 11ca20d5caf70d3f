# After a log recovery, a retry was stored twice and drop counts were lost

**Found by** the simulation, whose checker excused both. The independent check of the operator's tools found the variant with `add-partitions`.

**Symptom.** One log replica lags and the other two disks are destroyed. Storage has the batches, and `recover` keeps them, but their retries were stored again and their drops were no longer counted. A standby always lags storage a little, so the default configuration had this window. Retries of the seed's own last batches were replays until their slot moved.

**Cause.** Idempotency records and drop counts were only in the logs.

**The earlier proof was wrong.** It showed that the surviving bytes cannot decide a retry, and took the only remedy to be IDs in segments and shards. But they are needed only while a log replica lacks them, and need not be in a segment.

**Fix.** The answer to a poll carries the idempotency records and the changed drop totals of the next segments. The storage replica syncs them to a small file before it takes the segment, and deletes them once three logs hold those entries. `recover` records the offsets that storage has beyond the seed. The new leader imports them before it answers a batch, a drop count or a slot move.

A record of the seed at those offsets may be from an entry that was overwritten, and would confirm a batch that nobody stored. It is revoked unless storage has it or [the term tags](storage-of-a-lost-history.md) show that the entry is common. The map also lists the slots that the partition had at the recovery, so a partition that takes them later trusts the seed's records.

The narrowed checker then found that storage copied the spills of damaged logs without their outcomes. It now reads them from the idempotency table of that node.

The independent check of the core saw a sibling: an added partition that lost all its logs stored 47 retries again whose records were still in the partitions that gave it its slots. A new log now imports those first, and answers 503 for them until the other partitions have leaders.

The independent check of the changes found that a seed from a snapshot lacks entries that three logs once held, whose outcomes storage had deleted: 3,005 records instead of 1,505. Storage now keeps its last 64 files, 4 MiB, and `recover` states that older retries are stored again. Scenario: `retry-after-the-snapshot-of-a-seed`. It also found that the new form of `kept_tails` stopped a controller with data of 3cf47e3; both forms decode now: `TestKeptTailsDecodeInBothForms`.

**Tests.** The scenarios `retry-after-the-loss-of-an-added-log`, `retry-after-log-recovery`, `retry-of-an-overwritten-batch-of-seed` and `retry-of-the-tail-of-a-seed`.

**Cost.** One more fsync for each segment on each storage replica, and about 60 bytes a batch on the wire. The files grow by as much while a log replica is down and has no replacement. After `recover`, the partition answers 503 until a storage replica with those offsets answers, or each that is down is attested.

**What is left** is in [the loss of all logs](retry-after-the-loss-of-all-logs.md).
