# `recover` does not use the run of a failed round once every row shard is lost (open)

**Found by** reading [the fix for a single lost shard](last-copy-in-a-failed-round.md). It takes a holder without any committed row shard, such as that of the first round.

**Two causes.** The scenario showed one that was not known, and that is fixed. The oldest window expires at once if all its rounds have failed, and the holder took that for the end of the retention and deleted its run. It now compares the round of the run with the last expired one.

The other is open. After a total loss the retry of a batch is stored whole, so the holder must return nothing, or that retry would duplicate it.

| Option | Outcome |
|---|---|
| Declare a total loss as a partial one | Tried. The scenario passed in 2 of 2 runs: all 400 records returned, and a retry added none. But a [restoration](../../docs/operations/recovery.md#retries-of-lost-batches) omits the records of traces whose links are lost, which after a total loss is all of them. Sending the period again would then get 200 and store no span. Not kept. |
| Resend each batch under its ingest ID, from the idempotency table | A run has one shard of a batch, and the window of the scenario already has two. The retry would be a replay without the rest. Not built. |
| A third kind of loss, whose restoration omits nothing | Should work: it restores no more than a whole retry does today. It needs a field of the map, changes the responses after every total loss, and needs new rules in the checks of the simulation. Not built, for lack of time. |

**Test.** `last-copy-in-a-failed-first-round` requires that the holder keeps its run, which failed before. Its count is an expected failure.
