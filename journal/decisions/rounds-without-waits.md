# Rounds that wait for no partition

## Problem

[Rounds stalled on 500 machines](../bugs/rounds-stall-under-load.md). Each waited for a flush of every partition, because a row may get an owner only from link rows that include everything acknowledged before it: the ninth value of its trace, or the identity that vetoes its mention.

## The rule

A flush is evidence for the rows that were logged before it started, whenever it ends. So the driver starts one every 5 s while rows wait, and a round takes the rows that a finished one follows. Rows are due after 30 s, which gives a leader about 25 s. Missing evidence only delays a row.

| Design | Longest plan beside a partition at a fifth of the CPU time it needs, s | Regrouped at the end, % |
|---|---|---|
| f78baa34: a new flush, unless an earlier one follows all rows | 19.1, 25.8, 22.4 | 72 to 73 |
| One flush a step, used if it follows half of the rows. Replaced before its commit. | 2.1, 7.5, 19.1 | 59, 62, 44 |
| **Kept, 632e3742:** also a flush every 5 s | 0.3, 0.2, 1.2, 0.6, 0.3 | 70, 71, 64, 59, 66 |

The machine had a load of 120 to 215 in the last two rows. The share is one sample between rounds, and is not better: the rows that a round leaves wait for the next interval, where the old round waited for the flush and took them. The second design failed in backlogs, whose rounds follow each other too soon for a slow flush.

| Rejected on paper | Why |
|---|---|
| Store no owners while a partition does not respond | Those rows cost more to erase for their whole retention. A partition that is silent for longer than the delay therefore still stops the rounds. |
| Keep the flushes across a failover, in the layout or on the followers | It saves one flush, 3 to 12 s, and a longer lookahead. One node joined a lookahead of 400M records in 18 s, so 175 need 0.1 s. |

## Keeping the nodes busy

`scripts/measure-regrouping --storage-count 12 --cpu-percent 8 --rate 260000 --warm-up-seconds 30 --seconds 70`, alternately, on four cores of a busy machine. A figure covers 2 to 5 rounds.

| Change | Slow nodes | 1,000 rows/s before | After |
|---|---|---|---|
| abfa2756: the next exchange starts before the collect, and a round starts once it is full | One at half speed | 148, 146, 157 | 158, 146, 199 |
| 64bc955b: sources by the rows of their partitions | Two at 40%, others every 25 s | 71, 84, 96 | 84, 98, 81 |

**Neither gain is shown.** The 199 had a quarter less CPU time a row, so it was the machine. These nodes use 82 to 89% of their limits, so little waiting is left to remove, and they are always in a backlog, where the start of a full round changes nothing. Both stay for what their tests show: the lag stays within one round instead of an interval, and the largest source among 175 reads 12 segments instead of 18 after others were omitted. Slow nodes that change faster than two rounds halve the rate. At 3% of a core they hardly pull their replicas.

| On real machines | Result |
|---|---|
| Rounds of 20 s when behind | At the start of this work, 40 nodes took 5.5 s for 17M rows and 10.5 s for 33M. 175 took 5 to 7 s for 115M and 11 to 14 s for 210M. Longer rounds gain nothing there and hold erasures for 40 s, so a large cluster keeps 12 s for 100 s more (5adc3a76). |
| Priority of overlapping rounds over scans and sweeps (062a03f5, reverted) | One run of 160 s each, at the load a node of 10M on 500: the longest erasure took 30 s with and without it. The run without it has no figures of its rounds. With it, 40 nodes committed 253M rows in 7 rounds, and idled between them. |

## CPU time

Rounds are 35% of the process on those 40 nodes, or about 13% of a core: builds 17 points, splits 7, joins 2, scans 2, sending slices 2 and copies 2. Symbols are 5 of them. In the run with a profile of its own, queries took 21% and planning scrubs 13%. No part of a round is worth a tenth of a core, so **its CPU time and its messages were not reduced.**

## What is left

- Each phase still waits for its last node. A round needs about 1.3 s of a node for 17M rows on 40, and takes 6 s or more.
- The size oscillates: a round counts with the sum of its stages if it ran alone, and with the longer one if it overlapped. The start of the next is computed with the limit before that.
- A failover still discards two rounds, and waits for one flush.

## Wrong guesses

- **The lookahead of a backlog made the joins slow.** It costs about 45 ns a record. They waited for the one link shard of an earlier window.
- **One flush a step suffices, because the delay equals the interval.** See the first table.
- **Holding a flush always limits a round.** The first two versions of the scenario held it where a flush followed all rows of a round or none.
