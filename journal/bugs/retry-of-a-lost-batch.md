# The retry of a lost batch was confirmed and not stored

**Found by** a lead of the work on last copies. The manual stated it as a limit.

**Symptom.** Both storage disks were lost and `recover` gave up their records. A sender that repeated one of those batches got 200 with `Idempotent-Replayed`, and deleted the last copy.

**Cause.** The logs had kept the idempotency records, and only the end of a recovered log invalidated one.

**Fix.** The map lists the offsets of which a recovery has left no record: a range that storage has lost, and everything through the frontier once the last row shard is lost. An idempotency record with such an offset counts as absent, also after its slot has moved. `recover` answers only once every running collector has that map.

`lost_through` alone would not do: the offsets below the frontier are in shards, and their retries would be stored twice.

**Tests.** The scenarios `retry-of-a-lost-batch` and `retry-of-a-lost-regrouped-batch` counted 0 of 3 records.

**Cost.** `lost_batches` in the map, and about one heartbeat in `recover`.

A batch of which a part may survive has [another fix](retry-of-a-partly-lost-batch.md).
