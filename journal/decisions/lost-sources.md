# A lost source costs only its own rows

## Problem

After [rounds became tasks](round-tasks.md), the start of the exchange still needed every node. Each join needs the link rows of every partition, because any may hold the ninth value of a trace. A source that was lost before the last join, or a joiner that was lost before the split, repeated the whole exchange. A silent node cost 5 s for each task that met it next, so one step took up to 17 s instead of 7. Among 1,000 machines a storage node is lost every few minutes, and two of 18 rounds failed on 260 machines at three silent losses.

## Design

| Loss | Rule |
|---|---|
| A source, until its streams are read | The other replica of each of its partitions scans only the link rows, as a lookahead. Finished joins stay, the others start again, and the rows of the source wait for the next round. |
| A scan that is late | The same, and whichever finishes first counts. A source is not replaced in two rounds in a row, or a slow disk would starve its partitions. |
| A joiner | Its owner lists are copied with its link rows, before any source reads them. Until then the join is repeated. |
| A builder, before its run has a copy | Another node that has collected the slices builds it at once. A receiver that fails gets its substitute at once. |
| Any node | The driver tells the others, which end their streams from it. |
| The link between two nodes | Both stay sources, and neither joins or builds. A node that two others find silent is lost. |

Two joins of one link shard can now have read different sources. An output is therefore stored under its joiner, and a request names the one that counts. That also replaces the guard against an abandoned join. The counts of traces and link rows moved from the driver into each stream, because the joins of a round no longer share their inputs.

The repeated exchange is gone, except for a round that overlaps its predecessor.

| Rejected on paper | Why |
|---|---|
| Drop the source and store no owners in that round | It needs no second scan, but about one round in 15 would keep its link rows for the retention, and be erased by trace. |
| The other replica takes over the rows too | A node would have several splitters, and a slice a second key. The next round takes those rows a few seconds later. |
| Both replicas always scan the link rows | With the lookahead that is most of a scan, in every round. |
| Repeat a join after sources have read it | Its link rows might not list the owners that the rows got. |
| 1.25 s of silence instead of 5 for every call | A holder that only stutters would miss its commit and be replaced. `prepare` does use it, and the node is still asked for its copies. |
| A node that has restarted joins the round again | It may have acknowledged a stamp above that of the slices. |

The second copy of the owner lists is about 7 bytes a row between nodes.

## What the profiles showed

Of these, only the buffers were measured by themselves.

| Finding | Change |
|---|---|
| `describe` took 3 to 4 s in small rounds, and 9.5% of the CPU time. It decoded pages to divide every segment above a quarter of the reduced limit, on both replicas. | Only a segment above that limit itself is divided. `plan` fell from 31 to 47 s to 4 to 8 s of a run of 147 s. |
| A task yields each millisecond, and a sweep never. On one core the task got about a twentieth while two goroutines of a sweep ran. | Unless its node ingests, a task keeps the core for as long as it has waited for it. |
| After a source had missed a round, the next ones took little but its rows. | The other partitions may lead it by 45 s. |
| Tasks moved in rounds that had time: 5 of 48 on 12 machines. Each reads its slices again. | They move only in a backlog, or behind a late task. |
| On 105 machines, the growth of the buffers of the slices was 2% of the CPU time. | Three steps instead of those of `append`. `BenchmarkExchange` with 1,200 shards allocates 761 instead of 1,002 MB for a million rows, and splits in 1,021, 1,199 and 1,271 ns a row instead of 1,218, 1,221 and 1,537, on a busy machine. |

## A slow node

The command of [the earlier runs](round-tasks.md#a-slow-node), for 85 s, on a dedicated machine that also ran three other clusters. A new window now gives a slow node row shards in proportion to its speed, because each round waited for its copies.

| 1,000 rows/s | Equal nodes | One of 20 at a quarter | Of the equal nodes × 0.9625, % | Of the CPU limits used, % |
|---|--:|--:|--:|--:|
| First pair, on cold memory | 336 | 328 | 101 | 86, 83 |
| Second pair | 572 | 490 | 89 | 90, 87 |

Both pairs exceed the target of 85%, against 59, 78 and 94% before. They are only two, of 5 to 7 rounds each.

## Restarts

Nine storage nodes at 12% of a core, 130,000 records/s with erased senders, and a restart every 7 s. **The check requires that half of the rows are regrouped, and still fails.** Each run is 147 s, with up to nine side by side on a dedicated machine.

| Design | Regrouped, % | Mean erasure, s |
|---|---|---|
| Before | 24, 21 | |
| Link scans and the second copy of the owner lists | 31, 36, 21 | |
| **Kept:** also the copies restored after each loss, the lead of 45 s and equal turns | 29, 35, 43 | 41, 37, 47 |
| Also: sweeps, merges and scans pause for three times their work while a round that is behind computes | 41, 36, 31 | 40, 46, 40 |
| Also: rounds of 12 s instead of 20 while failures are frequent | 31, 49, 27 | 34, 38, 37 |

dfc207fb has the last two. A busy machine gave 39, 19 and 19% with such pauses, and 13 to 28% with the earlier versions. The dedicated one shows no gain. The idea stands: a `Throttle` has no effect under a CPU limit, because its sleeps fall into the time in which the process is stopped anyway. Rounds get about a fifth of the CPU time there, and sweeps and searches, whose cost grows with the backlog, over a third.

A round now lasts about 25 s, in which three or four of the nine nodes restart. Two or three rounds of a run fail. Most lose both nodes that have collected a shard before its run has a copy, which also discards their successor. The others lose both replicas of a partition, or one while the other is starting. The next step is to copy collected slices on to a substitute after the first loss, and to wait a few seconds for a node that restarts with the only copy of a run.

### Relayed slices

ce592d71 has the first of those steps. While failures are frequent, the last node with the slices of a shard passes them to a third. The layout lists that node only if it has to build, because a substitute copies the whole shard. The same check, on a machine at a load of 60 to 110:

| | Regrouped, % | Failed rounds |
|---|---|---|
| Without; the first pair side by side, the others alternately | 24, 16, 46, 29 | 4, 3, 2, 4 |
| **Kept:** with the relay | 23, 30, 42, 44 | 4, 1, 1, 2 |
| With the relay, one earlier run by itself | 61 | 0 |

Fewer rounds fail, but the gain in rows is within the noise, and **four of five runs still miss 50%.** Five of the eight failures lost both replicas of a partition during an exchange, and three the slices of a shard. The relay starts only once two nodes have failed within 30 s. In the run of 30%, about half of the planned rows were not committed, and an exchange took 15 to 20 s for 1 to 2.7 million rows. The next steps are to let a restarted node scan link rows for the current round, and to let the other replica split for a lost source.

### After 0.4.0

The same check on four cores of a machine at a load of 55 to 105, one run each:

| | Regrouped, % | Committed rounds | Failed rounds |
|---|--:|--:|--:|
| No restart | 88 | 9 | 0 |
| Restarts | 48 | 8 | 0 |
| Restarts, with [substitutes for stuck builds](../bugs/stuck-build-without-a-second-node.md) | 38 | 7 | 1 |

The two results with restarts are within the earlier spread. Nearly as many rounds commit as without restarts, and each takes about half the rows. So the two next steps above would save at most one round of eight, and would not by themselves close the gap to the control. Neither was built: a restarted node needs a second `prepare` within a round, under a stamp that it may have passed. A round that loses both replicas now [commits without owners](../bugs/round-lost-both-replicas.md). `TestRoundTakesTheRowsOfASourceThatRestarts` is the expected failure for the rest.

## Among 400 storage nodes

| | Basis | At 400 |
|---|---|---|
| Calls of the driver | 140 a second for 105 machines and rounds of 14 s, at 0.4 ms each | About 21% of a core, calculated |
| Its scheduling | `BenchmarkSchedule`: 0.24 s for 1,200 builds | 2% of a core |
| Memory of a node | 0.62 to 0.78 GB resident on 105 machines, at 0.83 million rows a node and round | Calculated for the largest round, of 4.2 million rows: 420 MB of slices of two rounds, 210 collected (420 among frequent failures), 220 for the open blocks of 1,200 shards, 384 for a builder and 240 for the joins. That is 1.5 to 1.7 GB of a Go limit of 2.4. Rounds of 20 s have half as many rows. |

Passing the copies with the builds would save 3 of the 21 calls of a node and round, and was not built.

A byte between machines was measured at about 10 ns for both ends, so [merging on both holders](passes-after-the-cut.md#rejected-on-paper), which needs 11, would gain nothing, and one copy fewer in [the first stage](first-stage.md) about 0.5 µs of machine time a record. Neither was built. The next cost that grows with the nodes is the symbols, which each source sends to each builder: 6% of the CPU time of 105 storage nodes. They are nearly the same for all sources.

## Wrong guesses

- **The exchange is what restarts starve.** It was only the first of three causes. The others are the second loss during the builds, and the CPU time.
- **A late copy of a join can be given up.** The reason may be a silent joiner, and the split then has no owners. A late copy, and a late `collect`, is repeated on another node instead.
- **The slices of one source have the same symbols.** Not after a second `collect`: the shared reader refused the slice, and its node counted as failed.
- **A late source can always be replaced.** A round with only the rows that it had left the last time then has none.
- **A lagging replica that has all due rows will reach the flush.** Its arrivals can be wrong after an outage of the controllers. Only a starting node is trusted to.
