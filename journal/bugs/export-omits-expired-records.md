# A ready export lacked the records that expired while it ran

**Found by** the independent check of edge cases.

**Symptom.** With `retention: 55s`, an export of 7.2 million records was `ready` with 5.3 million, and had no `reason`.

**Cause.** A scan opens its shards one after another, and again after a failover. Each assignment left out the shards that had expired, as is right for a query. The same held for a storage replica that had dropped segments, and for the runs of a later round.

**Fix.** Before the 202, the holder pins a layout and asks the storage nodes which windows, and which offsets of each partition, can hold a match. If one of those expires or is declared lost before it is read, the export fails with that reason. Each node's windows are read oldest first, and an open shard stays readable, so this is rare.

| Other option | Why not |
|---|---|
| Fail if any window expires during the export | After the first retention period a window expires every hour, so a quarter of all exports of 15 minutes would fail, whatever their time range |
| Ask for the matching windows after the 202 | A window that expires in between cannot be asked |
| Delay retention | A rate limit would extend it by up to 24 hours, for all records of the window |

**Test.** `TestScanOffsetsFailsIfMatchesExpireBeforeTheyAreRead` fails in all four cases without the fix. It also requires that an export of later rows succeeds.

**Cost.** One fan-out moves before the 202, and takes up to 4 s if a source is unreadable. A slow export of records near their expiry fails. A scan task has a further field.
