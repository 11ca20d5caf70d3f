# A recovered log confirmed retries of batches that it never had

**Found by** the [stricter checks of the simulation](checks-of-lost-batches.md), in 1 of 300 seeds with mostly lost disks. It has not been shown on real processes.

**How it showed.** A follower was receiving a snapshot when the other two logs were lost. After `recover`, the retries of lost batches got their first answers and stored nothing.

**Cause.** A follower copies the idempotency records of a snapshot before its spill. The recovery [trusts every record of its seed](retry-of-the-tail-of-a-seed.md), on the assumption that the seed has the rows.

**Fix.** Such a replica reports where its log and spill end, and the recovery records that offset. A later idempotency record counts only if storage confirms it. A limit for every seed would have been simpler, but a resent batch can have an answer beyond the end of the log.

**Cost.** One optional field in the report and in the map.

**Tests.** `retry-after-a-snapshot-without-its-spill` counted 0 of 3 records in 4 of 4 seeds before the fix. `retry-after-a-snapshot-without-its-log` requires no duplicate where the spill was copied.
