# The size and the tails of rounds among 175 storage nodes

## Problem

On 500 one-core machines at 10M records/s, 10.9M rows/s arrived and rounds took about 7.5M, while the storage nodes were 29% idle. [Forty nodes](rounds-without-waits.md) with the same load each kept up. The figures are from the phase traces of one run of 300 s, which had the loss of a collector, of a storage node and of the controller leader.

A round started every 12.5 s, which is the length of its exchange. It planned 82M to 175M rows, and committed 87% of them.

| Phase | Median node, s | Typical phase, s | Idle, % | Why the last node was last |
|---|--:|--:|--:|---|
| plan | 0.4 | 1.5 | 2 to 40 | It was receiving the slices of the previous round. Without those, the phase takes 0.3 s. |
| scan | 0.6 | 3.6 | 3 to 55 | It also built runs, swept and merged. |
| join | 0.9 | 3.0 | 10 to 50 | The same. 175 streams cost each node about 0.5 s at any size. |
| split | 1.1 | 3.4 | 25 to 55 | It computed up to three times as long, as a source with three times the mean rows would, and often also swept. |
| collect | 1.5 | 2.3 | 3 to 45 | Little tail. |
| build, copy | 1.4 | 7.1 | 7 to 40 | Sweeps ran during 152% of the four longest builds of a round, counting each store, and during 37% of the others. |

Four causes follow from this.

1. **The size was held down by a duration that hardly depends on it.** The exchange took 6.6 to 12 s for 82M rows, and 8.2 to 9.9 s for 150M to 156M. Whenever the longer stage exceeded 12 s, the next round shrank, although the sum of both stages, for which an erasure waits, averaged 20.5 s.
2. **Sweeps took the core from the task for which 174 nodes waited.** A sweep plans two patches at once, and a round got no priority over it.
3. **Tails bred tails.** A scan of over 1.2 s was late, so up to 23 sources were omitted from a round. The phase still took 3 s or more, and those sources were the largest of the next round.
4. **Healthy nodes counted as lost.** The successor prepared its nodes during the collect, in which some were silent for over 1.25 s. That happened three times in 30 s, and two of those exchanges failed. By the rule for frequent failures, the next rounds then send each slice twice; their collects took 3.0 and 3.8 s.

## Changes

| Cause | Change |
|---|---|
| 1 | Overlapping rounds of a large cluster are sized by the sum of their stages, for 22 s. |
| 2 | On one or two cores without ingest, a sweep plans one patch at a time and pauses while a round computes, for its first 10 s. Opening or serving a stream counts as computing, also for merges. This is 062a03f5 without its priority over searches; 40 nodes had shown neither a gain nor a cost. |
| 3 | A scan is late after 2 s at the earliest, and a source reads at most twice the mean instead of three times. |
| 4 | The collect waits up to 1 s until the successor has prepared its nodes. An overlapping round waits 4 s for a silent node in that step, not 1.5. |

**No gain was measured before these were committed, neither together nor apart.** One machine cannot show the tail of 175. The constants are estimates from the table above.

As a check for harm, `scripts/measure-regrouping --storage-count 12 --cpu-percent 8 --rate 260000 --erased-fraction 0.001 --warm-up-seconds 30 --seconds 70` ran alternately on a busy machine, twice each. These nodes use 92% of their limits, so they have no waits to remove.

| | 1,000 rows/s | Time in `plan`, s | Failed rounds |
|---|--:|--:|--:|
| Before | 136, 114 | 6.6, 5.9 | 0 |
| 76094478 | 133, 123 | 1.8, 2.6 | 0 |

## Rejected on paper

| Option | Why |
|---|---|
| Rounds of 26 to 30 s | The longest erasure, 52 s, was 27 s until the end of a search that had waited for the lost collector, 23 s for one round, and 3 s after its commit. A round of 30 s would have exceeded a minute. |
| A third round in progress | It shortens no round, and each holds erasures. |
| Fewer moved and duplicated builds | About 75 and 40 of 700 a round each read all sources again. But many of the longest builds ended only because their duplicate did. |
| Priority over searches before rounds are behind | Searches are 6% of the process, and have a latency target. |

## What is left

- A failover cost 34 s between two commits: two discarded rounds, 8 s until the first plan succeeded, and that round.
- The first round of a cluster has an eighth of the limit, 82M rows, and so have the next two, which are planned before it has an effect.
- A source that the collect omits restarts the successor, which costs about 3 s.

## Wrong guess

- **118 rounds had failed.** The report of the run had taken the counter of failed tasks for that of rounds.
