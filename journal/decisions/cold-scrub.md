# The scrub of a cold block

## Problem

[The day-30 benchmark](../measurements/day-30-benchmark.md#where-an-erasure-goes) found 18 to 22 ms of CPU for each block copy that holds the mean rider, where 3 to 5 ms would meet the target. **The changes here take about a sixth off, so the target is still missed.**

All times are from a 32-vCPU EPYC guest at a load average of 25 to 45. The same build took 2.8 to 7.0 ms within a quarter of an hour, so only neighboring runs compare.

## Profile

I expected the tokens and the count index to be nearly everything. They are about half, and no part is large. These are the samples of `perf` within the sweeps of two storage nodes, for 25 erasures of 444 rows a copy in the dense store. Both builds ran at the same time, once.

| ms for each copy | Before | `1b4e28d` |
|---|--:|--:|
| Planning | 5.30 | 4.52 |
| Of that: pages; count index; subject index | | 1.78; 1.13; 1.07 |
| Writing and syncing the block | 1.52 | 1.29 |
| The locator | 1.27 | 0.94 |
| Writing and clearing the redo log, which a larger sweep mostly shares | 2.28 | 1.81 |
| The whole sweep | 12.6 | 10.2 |
| The whole process, less its idle rate | 30.0 | 27.0 |
| Reads; KB written | 279; 637 | 228; 459 |

Under half of the process is the sweep. The rest of the profile is the scheduler waking idle threads, the messages of the erasure, and verification. The last two also run without an erasure, and were not separated.

## Options

The segment alone: a block of 64 million rows, evicted before each of 200 riders with about 500 rows, and synced after. Riders with over 30 pages were left out. `BenchmarkBlock -segment.cold` does the same with all riders. Each row has three alternating pairs on the same riders, in ms.

| Change | Without | With | Decision |
|---|--:|--:|---|
| All of `1b4e28d` | 3.13, 3.03, 2.85 | 2.68, 2.47, 2.50 | |
| The same on a busier machine | 5.37, 4.91, 6.98 | 4.77, 4.08, 4.95 | |
| A block of the subject index lies in a slot with its table entry | 2.81, 2.81, 2.59 | 2.68, 2.47, 2.50 | Kept. 58 writes instead of 87, for 0.09 B a lean row. |
| Decode only the time fences next to the removed keys | 2.76, 2.79, 2.94 | 2.75, 2.67, 2.64 | Kept |
| Join nearby writes when they are applied, against one write for each count block | 2.84, 3.17, 2.73 | 2.68, 2.64, 2.92 | Kept, though the gain is within the noise. Joining them in the plan had put their gaps in the redo log: 244 KB against 150. |
| Verify a preloaded count table once, and search it without fences | 2.82, 2.36, 2.54 | 2.74, 2.37, 2.59 | No gain; in `1b4e28d` and since removed |

A patch also reports which fingerprints have left the file. The locator looked each up in the segment again, on 16 goroutines; that is its gain in the profile above.

Two designs were only bounded, by skipping the work that they would save:

| Bound | As built | Skipped | Why it was not built |
|---|--:|--:|---|
| The totals and the counts by page stay as they are | 2.68, 2.47, 2.50 | 2.28, 2.25, 2.07 | A list of subtractions holds the services and periods of the erased rows, which the count index must forget. |
| The tokens stay in the subject index | 3.14, 2.72, 2.53 | 2.23, 1.92, 2.06 | A token index for each range of pages needs some 500 ranges before the 30 tokens of a rider are adjacent. A lookup of a value without its key would then read all 17 MB, and the locator edits would remain. |

Both together would save at most two fifths of the segment's share, or a quarter of the sweep.

## Searches that planned every block

A rider's newest 100 took up to 2,243 reads in 360 windows. A block with a row of next year is planned first unless its summary rules the rider out, and the summary listed every subject of each *page* with such a row. So the neighbors of a rider with a wrong clock planned every block. Device and session IDs were not shown to matter: who is a neighbor depends on the seed.

In the block of 64 million rows it was worse, because the tokens of those pages exceeded the 16,384 keys, so the summary ruled out nobody. That workload spreads wrong clocks over more riders than the month does.

`cb4b97a` lists only the subjects of the future rows, and that block has its list again.

| 30 lookups in 360 windows of the `late` workload, one run each with its own seed | Before | After |
|---|--:|--:|
| Reads: median; most | 444; 2,243 | 141; 270 |
| Slowest, ms | 59 | 30 |

A writer knows only at its end which rows are future rows. Remembering a time for every index entry would cost each build a pass over its subjects, so it remembers only rows that are over a day newer than the oldest of their page. Other pages cost one pass over their times, which was not timed.

Ending pages around such rows was rejected on paper: with 1% wrong clocks it doubles the pages of a small segment.

## What is left

- A clock that is ahead by less than a day still lists its neighbors.
- A cold scrub allocates the services of all resources, and reads 640 KB to change 150.
- The cost of a discovered trace was not profiled.
