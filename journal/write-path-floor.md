# The memory of a round, and three designs for the write path

## Problem

After `3d269c9` a node at peak grew to 1.2 to 1.3 GB instead of 0.7 to 0.9. [The write path](write-path-costs.md) was at 0.79 to 0.89 times e9dc277, with three designs untimed. **It still misses 1:** 0.85 lean, 0.88 rich and 0.89 with mostly logs, in one run each.

The method is [that entry's](write-path-costs.md#method): two or three clusters and their generators on the same six cores of a busy host, some runs also beside tests. Most runs used `--skip-counts`; the others had exact counts.

## Memory

A node that had stopped ingesting built four runs at a time, and allocated 410 MB of builder chunks instead of 160. `3a1d9ce` gives an attempt one worker for each 6 s of predicted work, and a source at most 384 MiB. A successor, a round that is behind and an attempt older than 6 s get all workers. Successors, and plans after one that was behind, get 768 MiB. Unit tests cover that; a backlog on dedicated nodes was not timed again.

Peak RSS in MB of the three nodes, and 1,000 records a CPU-second:

| Load, 1,000 records/s | Before `3d269c9` | `cd6b22c` | With `3a1d9ce` |
|---|---|---|---|
| Lean, 225 | 599 to 671; 140 | 782 to 847; 137 | 593 to 719; 138 |
| Lean, 290 | 745 to 779; 129 | 1,030 to 1,094; 130 | 727 to 764; 135 |
| Lean, 445 | 808 to 1,009; 150 | 1,163 to 1,274; 153 | |
| Lean, 510 | 814 to 984; 158 | | **1,133 to 1,323**; 167 |
| Rich, 120 | 663 to 769; 53.6 | 960 to 1,085; 49.3 | 626 to 671; 52.9 |
| Rich, 230 | 1,084 to 1,114; 67.5 | | **1,201 to 1,283**; 69.4 |

**At the higher rates much of the increase remains, and its cause is unknown.** The builder chunks are back at 173 MB there. Wrong guess: that a second worker caused it. With 12 s of work a worker, nodes reached 981 to 1,137 MB against 778 to 831 at 420,000 records/s, so that was dropped. The next step is a heap profile within the largest round; these were taken after the last.

The memory limit holds. Under 70 s of about 130,000 rich records/s, nodes with `GOMEMLIMIT=614MiB`, as on 1 GiB, peaked at 650 MB, and with 1229MiB, as on 2 GiB, at 896 MB. They took 62,000 and 62,400 records a CPU-second, so smaller rounds cost almost nothing on three nodes.

## Timer slack for the monitor thread alone

`6b0b2cb` sets it through `/proc`, which needs `CAP_SYS_NICE`. `2785b3f` needs no privilege: all threads start with 4 ms, and a ticker resets the thread on which it runs, which is the one that waits for timers. That also corrects threads that inherit the slack.

| | Records a CPU-second | Ack p99, ms, against 1 ms of slack |
|---|---|---|
| `6b0b2cb`, 4 ms, 120,000 records/s, no merge | +3.1, +8.8% | 65, 191 against 68, 195 |
| The same with 10 ms | +4.7, +10.5% | 65, 202 |
| `6b0b2cb`, 4 ms, peak | +1.0, +1.3% | 211, 252 against 219, 233 |
| The same with 10 ms | -1.7%; a second run merged nothing | 215, 267 |
| `2785b3f`, 250,000 records/s with queries | +4.0, +1.2, +3.1% | **75, 134, 71 against 71, 123, 65** |
| `2785b3f`, peak: lean, rich, mostly logs | +1.8, -0.4, +1.2%, at 1 to 3% less throughput | 2% more |

**Not kept:** it gains about 1% at peak, and the p99 rose by 6 to 8% in all three pairs with queries. Cold reads were not timed.

## Recycling segment files

`a0ef893` renames a removed segment into a pool, and overwrites it as a later draft, with its page cache and extents. It must zero the file durably first, or erased bytes would stay on disk. A mode without zeroing bounds the gain. With `regroup_interval: 4s` and `regroup_delay: 2s`, a node reused 17 to 24 files in 35 s at peak.

| | Records a CPU-second | Ack p99, ms, against 319, 295, 301 |
|---|---|---|
| Zeroed | -2.4, +7.1, -2.1% | 346, 313, 319 |
| Not zeroed | -4.7, +4.5, -0.5% | 332, 307, 307 |

**Not kept:** no gain beyond the noise, and 1 to 6% less throughput in all six runs.

## A first stage in the order of its shards

`BenchmarkOrderedStage` of `574199d` decodes pages straight into the builders, without slices. It is the best case: it has no I/O, and assumes that every page has one destination. Times are the least of six alternating rounds on a busy host; the rich run was the most disturbed.

| ns a row | Lean | Rich | 90% logs |
|---|--:|--:|--:|
| Split and fill through slices | 412 | 1,561 | 542 |
| Fill from pages | 200 | 502 | 270 |
| Rows whose owner no row of their cut segment names | 23% | 23% | 15% |

Those rows would still need slices. The rest save about 160 ns a lean row of 5,590, or 3%, about 4% with mostly logs and 6% with rich rows. With 300 shards, a cut segment of 200,000 rows has under 700 rows for each, and the placement can change between the cut and the round. **It was not built into a cluster,** and would not reach the floor.
