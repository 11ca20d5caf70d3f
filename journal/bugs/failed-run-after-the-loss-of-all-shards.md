# `recover` did not use the run of a failed round once every row shard was lost

**Found by** reading [the fix for a single lost shard](last-copy-in-a-failed-round.md). It takes a holder without any committed row shard, such as that of the first round.

**Two causes.** The scenario showed one that was not known, and that is fixed. The oldest window expires at once if all its rounds have failed, and the holder took that for the end of the retention and deleted its run. It now compares the round of the run with the last expired one.

The other: after a total loss the retry of a batch is stored whole, so the holder returned nothing, or that retry would have duplicated it.

| Option | Outcome |
|---|---|
| Declare a total loss as a partial one | Tried. The scenario passed in 2 of 2 runs: all 400 records returned, and a retry added none. But a [restoration](../../docs/operations/recovery.md#retries-of-lost-batches) omits the records of traces whose links are lost, which after a total loss is all of them. Sending the period again would then get 200 and store no span. Not kept. |
| Resend each batch under its ingest ID, from the idempotency table | A run has one shard of a batch, and the window of the scenario already has two. The retry would be a replay without the rest. Not built. |
| A third kind of loss after every total one | Changes the responses after every total loss, and limits what a late retry restores. Not built. |
| **That kind only if a node reports a failed run** | The loss is declared partial, and `total_loss_through` tells restorations that no surviving shard can have lost a row to an erasure, so lost links omit nothing. Both fields need cluster version 3. |

**Cost.** In that case a retry gets its first response, and the other [conditions of a restoration](retry-of-a-partly-lost-batch.md) apply to it.

**What is left.** If one row has reached a surviving shard, the loss is an ordinary partial one, and the holder leaves out the records without an owner whose links are lost. Seed 4 of the scenario shows that, and fails the check, which excuses no record of a failed run. [A review](../measurements/review-of-the-checks-for-kept-batches.md#seed-4) found the product at fault, and made it a known issue.

**Test.** `last-copy-in-a-failed-first-round` counted 0 of 400 records before.
