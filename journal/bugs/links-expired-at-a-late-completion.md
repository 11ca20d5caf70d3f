# Link tombstones expired at a late completion

**Found by** an independent tester (a model), as a contradiction: the guarantees counted the 12 hours of drops from the completion, and the reference from the search.

**How it showed.** An erasure is blocked for longer than `link_horizon`, by an absent node or a backfill. Just after `completed`, a replayed record of one of its traces is stored and served.

**Cause.** A link batch expired 13 hours after its search, as soon as every consumer had applied it. An erasure that waits for a backfill is open even after that.

**Fix.** No batch after an open erasure expires. The command that completes erasures postpones the first such batch to one horizon after its uptime, if it would expire earlier. Batches expire in order, so one write keeps all of them. Both fields need cluster version 3.

| Option | Verdict |
|---|---|
| The leader remembers when each batch was acknowledged | Not built. Each failover would restart the 12 hours. |
| A periodic command renews the batches of open erasures | Not built. One more command, and a pass that lasts for hours would skip it. |

**Cost.** An erasure that completes within an hour adds no write. After a later one, all newer link tombstones stay for up to 12 hours longer, and during a backfill that an erasure waits for, none expires. The leader looks up the oldest open erasure for each completion, as it does for its metrics. Not measured under load.

**Tests.** `TestLinkedRecordsAreDroppedForOneHorizonAfterALateCompletion` and `TestLinkTombstoneOutlastsTheBackfillOfItsErasure`. Each failed without its half of the fix.
