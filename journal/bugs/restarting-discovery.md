# A discovery that started again for ever

## How it showed

After all storage of a 209-node fleet was paused for 440 s, no pass committed anything in the 7 minutes after the resume, so erasures stayed open. The cause below is inferred from the blockers and the log; the fleet run was not repeated.

## Cause

A replica drops its rows 5 s after a round, and a pass that opened it later failed and started again. A read opens a replica that late if it falls back to a second copy, or waits while others scan a backlog. Rounds then run without a pause, so every attempt can fail.

Two more paths made no progress. A pass gave a partition 8 s for its erasure entry, and the next pass asked it for a later entry and a later cut. And each read of a pass waited for the same failing node again.

## Fix

A read on the controller leader takes the later layout, reads the new rounds from the link shards, and continues above the new frontier. An export still fails its read, because its node may not know the round that took the rows. Holding rounds back during a pass was rejected without a trial: it would slow the drain of the backlog.

A pass waits a minute for a partition, and reports it as a blocker after 8 s. A node that has failed is tried last for the rest of the pass. No format changes.

The first guess, that markers or links expire during a stall longer than the horizon, was wrong.

## Cost

A lagging partition can hold a pass for a minute instead of 8 s.

## Tests

`TestPassFollowsRoundsThatOvertakeEveryRead`, `TestTombstoneCoversTheRoundThatOvertookItsRead`, `TestPassWaitsForALaggingPartition` and `TestPassWaitsForAFailingNodeOnce`. They replace `TestPassFailsIfTheFrontierPassesARead`, which required the failure; `TestOwnersAreNotResolvedIfTheFrontierPassesARead` keeps it for exports.
