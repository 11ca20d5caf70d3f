# A spill that outlived the retention

## How it showed

A review of the places where discovery reads one copy for all found it, and the scenario `spill-outlives-retention` reproduces it. A storage replica that cannot reach the collectors keeps every spill from draining, while rounds regroup from the other replica. After the retention, an erasure found no trace, and completed while a stopped collector still had a linked record.

## Cause

Retention removed the link rows that discovery reads, but a spill applies no retention.

## Fix

With rounds, the link shards of an expired window stay until every spill has dropped its rows. Without rounds, a pass reads the expired offsets from the leader's spill, and fails while the spill of a follower starts earlier still. The erasure then names that collector as a blocker.

Letting spills apply the retention was rejected on paper: each copy would expire at its own time, so the race stays. No format changes.

## Cost

Link shards stay longer, and an erasure can wait for a collector.

## Tests

The scenario, and `TestPassCoversSpillsThatOutliveRetention`.
