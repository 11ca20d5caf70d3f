# Rounds for 1,000 machines

## Problem

20M records/s are 22M rows/s in 700 partitions. [The last fleet run](rounds-on-the-fleet.md#the-slowest-node-sets-the-pace) left storage 40% idle while rounds fell behind, and [frequent faults](faults-at-peak.md) starved them.

## What grows with the cluster

Calculated for a round of 30 s, unless it says measured.

| | 100 nodes of four cores | 350 of one | Change |
|---|--:|--:|---|
| Rows of a node | 6.6M, of a limit of about 7M | 1.9M, of 3.5M | The limit counts four cores instead of two. |
| Cores that split and build | 1 | 1 | Up to four. The workers of a source share its symbols, so there are no more streams. |
| Streams that a node opens | 300 | 1,050 | None |
| Descriptions at the driver | 7 MB of JSON, 28 in a backlog | The same | Varints. Decoding was 3 to 6% of a controller's measured CPU. |
| Builders in all `prepare` calls | 1.5 MB | 7 MB | One byte a shard |
| A layout delta; flushes and lookaheads | 15 KB; 1,400 calls | 33 KB; 1,400 | None |

With a retention of 5 minutes, a window expires every 30 s, and failed any join that was reading it. The join now skips it, as the repeated round did.

`BenchmarkExchange`, 2 million rows, three runs of both versions at the same time:

| Nodes | Split, ns a row | Fill | Stream, bytes a row | Of those, symbols | Allocated, MB |
|---|--:|--:|--:|--:|--:|
| 3 | 245 to 286 | 112 to 133 | 39.1 | 0.7 | 127 |
| 100 | 428 to 484 | 166 to 168 | 46.7 | 5.6 | 390 |
| 100, blocks of 436 rows | 443 to 537 | 178 to 201 | 47.3 | 5.6 | 281 |
| 350 | 569 to 754 | 188 to 237 | 48.5 | 7.4 | 1,017 |
| 350, blocks of 256 rows | 614 to 706 | 200 to 243 | 50.5 | 7.4 | 550 |

I expected smaller blocks to save time. They save only memory, and stay because each worker has its own. The gain of four cores was not measured by itself.

## Overlap

Once rows have been due for an interval, the driver registers a *successor* that continues from the frontier of the running round. It joins at once, with the uncommitted link runs of its predecessor. A node splits it after its own builds. After the commit, one command makes it the attempt, so a shard still has at most one uncommitted run, and the checks of I12 are unchanged.

A successor needs the shards and holders with which it was split. It starts a short window by copying the placement, for at most 3 minutes. Otherwise one round runs alone.

Rejected on paper: two open windows, which every reader of the layout excludes; streaming from the split into the builds, which needs all builders of a node in memory; and taking over the runs of a late node, which adds a stream from every source.

Eight storage processes drained 24 million rows. Signals let each run a quarter of the time, and two of them, different ones every 4 s, an eighth. The runs alternated on a busy host.

| | Share of the allowed time used | 1,000 rows/s |
|---|--:|--:|
| 3d269c9 | 72, 79, 73% | 535, 434, 381 |
| With overlap | 93, 68, 83% | 510, 398, 480 |

**That shows no gain beyond the noise.** Two pairs at the same time gave 400 against 269, and with the same two slow nodes throughout 621 against 420, at 82% and 95%. They are no fair comparison: after the restart, the older version had apparently placed its window before all nodes were up. That exposed a fault. A window stayed off returned nodes for its whole length, so a round that is behind now closes it if it could use a quarter more.

On separate machines, 42 one-core nodes with overlap moved 2.3M of 3.41M rows/s, with the median machine 39% idle and three at 0%. That is 55,000 rows/s a node, as before, and **misses the aim of 85% busy**. The last node ended its builds after 32.7 s and the median after 23.0 s. On the three, 18 to 23% of the time was stolen; splitting and building were 9 to 23% of the process, merges 12 to 31% and discovery 8 to 14%. So most of their work is not what the driver can move. Choosing the node that merges, and the weights of a window, by measured speed is the next step. It is not built.

## Failures

| Cause | Change |
|---|---|
| At 1,000 nodes the controller declares a node down after 16 s. The driver needed two failures, and halved the round after each. | A node that is silent after a failure, or in two plans, is avoided. The first failure halves nothing and is repeated at once. |
| With 216 partitions, one overloaded leader let one round commit in 3 minutes. A flush of all partitions failed after 30 s, and the next asked for more segments. | Each partition has one call in flight, whose result completes its part of every earlier flush. A late lookahead no longer blames the storage node. |
| After a zone returned, rebalancing destroyed the sources of 5 rounds. | The placement asks the driver, which stops choosing that replica and agrees once its rounds have ended. |

A slow partition cannot be left out. It may hold the ninth value of a trace, and without it a row gets owners and is erased with them.

Waiting 4 s for each description, so as to avoid a node before any failure, made one attempt of `TestAttemptSurvivesAFaultAtAnyStep` take 9 s of the allowed 7, and was dropped.

With one of eight storage processes always paused, for 5 to 10 s each, 13 of 21 rounds committed in 100 s, against 12 of 21 before. Both kept up with 60,000 records/s, so this one run does not reproduce the starvation: its rounds last under a second. A failed node still fails both running rounds.

## A lookahead that ends early

After a controller outage of over 2 minutes, a replica that lags has not seen the clock go back, so [its lookahead](rounds.md#the-lookahead) can end too early.

- **No linked record survives through it.** Discovery reads the missed link row in its partition, and the round that takes it writes a late marker (`TestShortLookaheadLeavesALateMarkerAndExpiresNoLink`).
- The same clock could expire links early, after an outage longer than their slack of an hour with every partition lagging. A lagging replica no longer advances that time.
- **A record of a shared trace could get owners, and be removed although it should stay.** Such a round [now stores no owners](short-lookaheads.md).
