# A shared trace erased after an outage

## How it showed

A linked record must stay if 9 values were acknowledged before it was sent. The limit was first found by reading, and the independent checks of links and of client histories then reproduced it: after a controller outage of 160 s with one lagging storage replica, 4 to 8 of 40 such records were erased with one of the riders.

## Cause

A [lookahead](../decisions/rounds.md#the-lookahead) that reaches a later flush has seen all those values. Where storage lagged, or the flush was over 2 minutes and 64 MiB away, it ended by arrival times instead, and the round still stored owners.

Arrivals go back after a controller outage. A replica that ends within the outage does not show that, so its rows look later than those of other partitions, and its lookahead ends too early. The row got the ninth value as its owner, and that erasure removed it. A partition that is idle after the outage hides the jump too, and so the documents had collected three conditions on clocks.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Always reach the flush | Each round reads the whole backlog, which [made it grow](../measurements/rounds-on-the-fleet.md). A replica without space never gets there, and needs the round to free space. |
| The leader returns the length of the jump with its flush | It too sees only arrivals, so an idle partition still hides the jump. It would be the third correction of the same estimate. |
| Store the confirmed uptime with each segment | Exact, but it stands still during an outage, so the lookahead is the whole outage. |
| A second clock that counts outages | It changes the log, segment and identity formats, and a promise still depends on clocks. |
| **Store owners only if offsets prove the lookahead complete** | No clock decides what an erasure removes. |

## Fix

Owners only save work at the time of an erasure. If one partition's lookahead would end before its flush, the round reads no lookahead at all, stores no owners, and adds a late marker for each subject of its link rows. Those rows are retained, so discovery finds the traces and counts their values exactly, as for any [late link](../decisions/whole-traces.md#owners). The owners of earlier rounds are omitted too, because the missing values may make the trace shared. No stored format changes.

Arrivals still choose between waiting and omitting, so the second set of times for that estimate (`followsOutage`) is deleted, with its test.

## Cost

Such a round sends fewer link rows than before, and writes a marker for each named trace. Its rows are clustered by their own subject or their trace, its named link rows stay for the retention, and an erasure needs a link tombstone for each of its traces in them. By calculation, an outage of an hour makes 0.14% of a month late links, where the [projection](../measurements/figures-of-0.2.0.md#day-30) assumes 1%.

## Tests

`TestSharedTraceGetsNoOwnerAcrossAControllerOutage` puts 8 values into the lagging partition. `TestOwnersAreSafeWithAnyLookahead` ends lookaheads at arbitrary offsets. It first passed without the fix: it needs partitions whose arrivals differ by minutes. The first run of the other test spun until its timeout, because the mock of a replica returned at once where the real one waits, so simulated time stood still.
