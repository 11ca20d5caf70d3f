# Rounds as tasks

## Problem

Each phase of a round waited for every node, and one failure discarded the round and closed the window. [On separate machines](../measurements/rounds-on-the-fleet.md#the-slowest-node-sets-the-pace) storage was 40% idle while rounds fell behind, and [restarts](../bugs/restarts-starve-rounds.md) starved them. Among 1,000 machines one is always slow, and one is lost every few minutes. c46b1aa overlapped two rounds and gained nothing, because the work stayed on the slow nodes.

## Design

```
round r      │ plan │ scan │ join │ split │ register │ collect │ build, copy ........ │ commit
round r + 1                                                    │ plan │ scan │ join │ split │ register ...
```

A node keeps the result of each task in memory until the round ends, and serves it any number of times. That makes joins and builds repeatable on another node. The commit is unchanged: one command moves the frontier.

| Question | Choice | Rejected on paper |
|---|---|---|
| Who builds? | Any node of the shard. If none will do, a substitute joins the shard first. | *Holders for each run:* 120 rounds of 1,200 shards in the layout, every reader changed, and a merge that first fetches its runs. *A builder outside the shard:* a further copy of each moved run, and files that no layout names. |
| A lost holder | It becomes a joining node in the commit that it misses. The repair of closed windows then applies, and both catch up. | *Closing one shard:* a link shard would have several pieces, for every reader of links. *A holder with a gap:* it would count as a copy. |
| A lost source | The builders collect their slices first. A source that is lost until then is left out, and its frontier stays. After that nobody needs it. | *A repeated split with the same slices:* the shard of a row depends on the join, on scrubs and on the order of the rows, so each row's shard must be stored on the other replica in every round. *Slices on both holders:* 48 more bytes a row. |
| A slow source | It stops after its current segment. | *Leaving it out:* it wastes its work, and can starve a partition. |
| What overlaps? | Only what is in memory. The next join reads the link rows of its predecessor from there. | *Two or three uncommitted runs a shard:* the store, the salvage after a loss of the controllers and I12 all assume one. *Joining a round ahead of its rows:* a late marker would name the wrong round. |

Only the slice that a builder has split itself goes to a second node, and the link rows of each join. Fewer than 8 nodes skip both, and the collecting, until one fails.

### What holds the watermark

Every storage node holds its stamp from the start of the exchange until it learns of the commit, and until its last task has returned. That covers slices, collected slices, link rows and abandoned tasks (I7). A node that restarts has lost its hold, so it runs no further task of that round. It can still copy, because a copy is scrubbed to its receiver.

Four things needed care:

- Links must not expire under a successor whose joins have read them. The driver publishes the progress of a round one round late while they overlap.
- A source that is left out may have removed rows for an erasure, under owners that a later round need not give. Its removals stay unconfirmed unless it sees a commit that covers its offsets.
- A joining node that was complete before a round which it missed must not be promoted by its old report. That commit raises the version of the shard.
- An abandoned join can finish after its node has collected the link rows of the winner. It must not replace them. This was found by reading.

### What stayed

The plan was to delete these, and none became needless.

| Mechanism | Why it stays |
|---|---|
| Speeds | A duplicate starts only after twice the median. Without memory, a node that stays slow would cost that in each phase of each round. |
| Suspects | A cut link or a stalled disk fails every round, at 5 to 10 s each, while its node answers the driver. |
| The list of flushes | It keeps the lookahead of a backlog short, which no task affects. |
| Sizing by duration | A round still holds erasures back. |

## A slow node

`scripts/measure-regrouping --cpu-percent 12 --rate 620000 --warm-up-seconds 35 --seconds 80 --collector-count 4`, with and without `--slow-count 1`: 20 storage processes with CPU limits, one of them at a quarter. The four clusters ran side by side on a dedicated machine, three times. A figure covers only 2 to 7 rounds, and the first run waited 44 s for the CPUs of its host.

| | 1,000 rows/s | Share of the CPU limits used, % | Of the equal nodes of that run × 0.9625, % |
|---|--:|--:|--:|
| c7d407cf, equal nodes | 465, 490, 541 | 88, 86, 88 | |
| c7d407cf, one slow | 85, 335, 249 | 54, 68, 60 | 19, 71, 48 |
| 309fa982, equal nodes | 406, 548, 494 | 89, 90, 87 | |
| 309fa982, one slow | 229, 413, 449 | 80, 81, 78 | 59, 78, 94 |

**The target of 85% is not shown.** The ratio of the medians is 87%, but two of three runs are below it, and the nodes use only 80% of their limits. With equal nodes nothing is gained: pulls and merges already filled the waits. The parts of the design were not measured apart.

The exchange is the critical path: its phases sum to 79 to 93 s beside 59 s of builds. `plan` and `scan` still wait for every node, and take about 1.5 times as long beside the slow one. That node has 3% of a core, of which an idle node needs about 1, and must still pull its storage replicas.

Letting builds yield to the exchange on one core (0be969a7 has it) showed no gain in one run each on a busy machine: 79% of the limits against 80, and the first of them lacked load. It delays the builds, in which a loss is most costly, and was removed.

Three nodes with all roles, `scripts/compare-ingest --duration 70s` at 150,000 records/s on a busy machine, alternately: 96.3k, 101.2k and 103.6k records a CPU-second before, and 99.5k, 99.8k and 100.7k with the first version. That is equal within the noise.

## Restarts

Nine storage nodes at 12% of a core, 130,000 records/s, and a restart every 7 s. The check requires that half of the arriving rows are regrouped.

| Share regrouped, dedicated machine | c7d407cf | Now |
|---|--:|--:|
| With erased senders, which the load tool now has by default | 0% | 24, 21% |
| Without them, as when the check was written | 14% | 52, 36% |

**That check still fails.** On the busy machine five intermediate versions reached 29, 25, 24, 8 and 10%. `measure-regrouping --restart-seconds 7`, which has no lookups, no erased senders and a delay of 5 s, regrouped 122,000 of 143,000 rows/s in one run.

The builds now mostly survive. What fails is the start of the exchange. On these nodes `plan`, `scan` and `join` take about 7 s, the time between two restarts, and every join needs every source. Found on the way, none measured by itself:

| Finding | Change |
|---|---|
| A lost source and then a lost builder end a round | While two nodes have failed within 30 s, both nodes of a shard collect its slices, and rounds shrink. |
| Some scans took 5 to 15 s instead of 1, directly after the start of their node | A starting node counts as nearly slow for 20 s. The longest scan was then 7 s. |
| The other scans went on after the loss of a source | They end at once. |

The next step is to scan only the link rows of a lost source again, on the other replica, and to keep the other scans and the finished joins. The owner lists of a join also need a second copy. [Both were built later](lost-sources.md).

## The split among 400 nodes

`BenchmarkExchange`, one million rows, two runs on a busy machine, in ns a row.

| Nodes, shards | Split | Write symbols and slices | Decode symbols | Fill | Bytes a row |
|---|--:|--:|--:|--:|--:|
| 3, 3 | 456, 329 | 87, 62 | 19, 15 | 217, 148 | 39.2 |
| 400, 400 | 789, 754 | 238, 232 | 122, 113 | 163, 181 | 49.4 |
| 400, 1,200 | 905, 821 | 276, 201 | 408, 334 | 226, 198 | 49.6 |

A split by builder first would save about 90 ns, less the second split on the builder, and a single shard could no longer move. It was not built. My first version decoded the symbols for each build, which is the 370 ns above; the builds of a node now share one reader, which should bring that to the 120 of the second row.

## Not built

A merge moves only while its window is open, by making another holder the first. A node that becomes slow later keeps its merges, for which no round waits.

## Questions that only separate machines can answer

[260 machines](../measurements/one-core-machines.md#rounds) have since answered most of them.

1. How busy are the storage machines in a backlog, with 100 or more of them? CPU limits have no stolen time, no slow network and no slow disk. `tombline_regroup_phase_seconds_total` shows which phase waits.
2. Does `collect` leave them idle? Each node then receives and sends about 50 MB at once, at about 110 MB/s, and nothing overlaps with that.
3. Is twice the median the right threshold? Count `duplicated` and `moved` against the builds. Each reads its slices again from all sources.
4. Does the loss of a machine a minute cost only its own share? A silent machine is noticed after 5 s, which a killed process does not show. Count `exchange_repeated`, failed rounds and windows.
5. Do two rounds and the collected slices fit 4 GiB?
6. Does the driver stay within its half core? A round has about 10 calls for each storage node and three versions of the layout.

## Wrong guesses

- **A source that is left out only costs its own rows.** On paper, its partitions are the oldest in the next round and fill its limit first, after which the others stop. That round would have been nearly empty. A source may now read three times its share.
- **A failed task should try every other node.** With a cut link, or a lost source that nobody had collected, each try took the 5 s of the transport, and a step 20 s. A join that fails on a peer now ends the exchange, and a build that lacks an input ends the round.
- **A copy timeout of 5 s.** It ended at the moment at which the receiver noticed its frozen sender, and so blamed the receiver. It is 7 s.
- **The link rows are safe once their copy has been asked for.** A node that was lost directly after its join failed the round much later, in the builds. The exchange now checks that copy.
- **A joining node has nothing that matters.** That held before a holder could become one. A former holder with a full disk was dropped from its shard, and deleted its copy because the one remaining holder had it, before the substitute had copied the earlier rounds. One random seed in 400 found those rounds on one disk. A copy is now deleted only behind two holders, and a draining or quarantined joining node stays listed until then.
