# A lookahead that misses its flush

## Problem

A linked record must stay if 9 values were acknowledged before it was sent. A [lookahead](rounds.md#the-lookahead) that reaches a later flush has seen them all. Where storage lagged, or the flush was over 2 minutes and 64 MiB away, it ended by arrival times instead, and the round still stored owners.

Arrivals go back after a controller outage. A replica that ends within the outage does not show that, so its rows look later than those of other partitions, and its lookahead ends too early. `TestSharedTraceGetsNoOwnerAcrossAControllerOutage` puts 8 values there. The row got the ninth as its owner, and that erasure would have removed it. A partition that is idle after the outage hides the jump too, and so the documents had collected three conditions on clocks.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Always reach the flush | Each round reads the whole backlog, which [made it grow](rounds-on-the-fleet.md). A replica without space never gets there. |
| The leader returns the length of the jump with its flush | It too sees only arrivals, so an idle partition still hides the jump. It would be the third correction of the same estimate. |
| Store the confirmed uptime with each segment | Exact, but it stands still during an outage, so the lookahead is the whole outage. |
| A second clock that counts outages | It changes the log, segment and identity formats, and a promise still depends on clocks. |
| **Store owners only if offsets prove the lookahead complete** | No clock decides what an erasure removes. |

## Design

Owners only save work at the time of an erasure. If one partition's lookahead would end before its flush, the round reads no lookahead at all, stores no owners, and adds a late marker for each subject of its link rows. Those rows are retained, so discovery finds the traces and counts their values exactly, as for any [late link](whole-traces.md#owners). The owners of earlier rounds are omitted too, because the missing values may make the trace shared. No stored format changes.

Arrivals still choose between waiting and omitting, so the second set of times for that estimate (`followsOutage`) is deleted. `TestOwnersAreSafeWithAnyLookahead` replaces its test, and ends lookaheads at arbitrary offsets.

Two changes keep such rounds rare:

- A flush counts as later than the offsets of the previous complete flush, and not only than those that storage had. A replica that lags steadily then reaches an old flush.
- The driver keeps 3,072 flushes instead of 256, about 12 hours.

What remains is a backlog from a time without flushes, which is an outage of the controllers or of storage, or the time before a failover. Its last 2 minutes and 64 MiB a partition get owners.

## Cost

Such a round sends fewer link rows than before, and writes a marker for each named trace. Its rows are clustered by their own subject or their trace, its named link rows stay for the retention, and an erasure needs a link tombstone for each of its traces in them. By calculation, an outage of an hour makes 0.14% of a month late links, where the [projection](../docs/performance.md#day-30) assumes 1%.

Three processes with `regroup_delay: 10m` compacted 6 million lean rows, beside a build that always omits owners, on shared cores. Neither had a lookahead to read. The erasures of such rows, and a backlog of minutes, were not timed.

| | Seconds in rounds | Shards, MB |
|---|--:|--:|
| With owners | 4.2, 4.4, 4.8 | 485, 499, 485 |
| Without | 4.2, 3.7, 4.6 | 519, 521, 521 |

## Tests

A simulation seed injects faults for 45 s, which is less than the margin. So 30 further seeds ran on a build that omits owners in two of three rounds, and passed.

`TestOwnersAreSafeWithAnyLookahead` first passed without the fix. It needs partitions whose arrivals differ by minutes. The first run of the other test spun until its timeout: the mock of a replica returned at once where the real one waits, so simulated time stood still.
