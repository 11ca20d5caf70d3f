# Bursts of erasures, and the hottest rider

## Problem

[The day-30 benchmark](../measurements/day-30-benchmark.md) projected 253 to 1,110 minutes for 20,000 erasures at once, against a target of 60, and 13 to 88 for the hottest rider, against 5. Most of that was an error of the projection: it multiplied the waits of a disk at a load average of 100, measured on 8 riders. The rest was in the product:

- A sweep planned, logged, applied and synced one redo batch after the other.
- Sweeps grew to 20 s, or about 100 erasures. Those fall into 196 shards a window, so hardly two shared a block.
- One goroutine read and rewrote all locator blocks of a run.

## Changes

| Change | Why it is safe |
|---|---|
| The next redo batch is planned while one is flushed, and grows to 32 MiB if the disk is slow. | The two have no file in common. A planned batch stays pending when the scrub slot is released, and each later holder flushes it before it touches those files, a stamp or the locator. There is still one redo log, in the same format. |
| Eight goroutines edit a locator run. | Their parts share no bucket. Each takes the run's exclusive lock once for 128 entries. |
| The sweeps of a backlog grow 16-fold, up to 20 minutes: 128 erasures, 2,048, and then about the rest. | Transfers still get the scrub slot after each batch. Short sweeps completed nothing of a burst early, because its link entries follow all of its tombstones in the ledger. |
| Acknowledgements carry a count of sweep steps. | Only steps on files that hold the watermark back count, so other erasures cannot hide a stalled consumer. |

A node that is ingesting neither overlaps batches nor edits a run on several cores, because its requests need them.

`GOMAXPROCS=8 go test ./internal/stores/store -run '^$' -bench LargeSet -benchtime 1x -store.files 2400`, alternately, on a shared guest at a load average of 30 to 60:

| | Erasures a second | CPU for each erasure in a file, ms |
|---|--:|--:|
| Before | 18.8, 17.5, 27.2 | 4.4, 4.6, 3.2 |
| Overlapping batches and the concurrent locator | 20.6, 30.9, 18.9 | 4.7, 4.0, 2.8 |
| Also larger sweeps | 26.6, 37.0, 36.6 | 4.5, 3.4, 2.9 |

The first two changes alone are within the noise here. These files are tiny, so the benchmark mostly times fsyncs. They were not timed apart, nor on an idle disk.

## The projection

The dense store's burst had 389 of 23,328 riders, 7.5 times the share of a real one and mostly rows of one rider. It is now three bursts of 52, after the links have expired, because only 12 of 720 windows have them.

| Part | Cost |
|---|---|
| The first 2,176 erasures of a burst | As single erasures |
| The others | The bursts of 52, scaled by rows. They lack the most active riders, whose rows are cheaper. |
| The hottest rider | The dense store's hottest, scaled by rows, plus the fitted cost of each further file. The fit to small erasures was off by −28% to +61%. |
| Link tombstones | The fitted cost of a trace. A sweep takes 2^20 of them and reads all remaining link pages of their riders, so the hottest rider's are charged five times. |
| Discovery | The measured rate of one controller. It runs beside the sweep of the tombstones: in a timed erasure, it ended after 2 s and that sweep after 6. |

The duration is the larger of the CPU time on six cores of each node and the bytes at 1 GB/s. So it assumes that the overlap is complete, which no run on a shared disk can confirm. It errs downwards in two more ways. The dense store's locator is so small that the tokens of a batch share its blocks, which they would not at the full size. And a write counts with its length, although the disk writes whole pages.

| Minutes: scattered, rides, late | 20,000 at once | The hottest rider | Its CPU in the month, predicted over measured |
|---|--:|--:|--:|
| `f700cbd`, earlier model, load average 100 | 1,110, 253, 1,010 | 14, 13, 88 | 0.72, 1.61, 0.74 |
| `fa17ae8` | 25, 19, 44 | 2.8, 2.6, 5.9 | 1.46, 1.49, 1.60 |
| `b0c0580` | 25, 18, 33 | 2.9, 2.5, 6.1 | 1.65, 1.33, 1.40 |

The first row does not show the gain of the product. The model changed, [the scrub](cold-scrub.md) became cheaper, and the guest ran 2.4 times as fast. Bytes, not CPU, now bound the projections. The check of the hottest rider still fails, though always upwards; the probable cause is that its traces share link pages.

## What went wrong

- The run of `fa17ae8` projected 9.9 cores for scattered riders. Background work in one idle sample made an absent rider cost −2.6 s, and the mean of those samples is multiplied by every stored file. It is now their median.
- **The limit of 20 s had a second purpose.** A watermark that stands still for a minute sets `needs_operator`, so each burst would have raised a critical alert. No test noticed, and `454e8ef` has that fault.
- The crash tests and the simulation have so few rows that every sweep was one batch, and none overlapped. They now also run with batches of one or two files.

## Not built

| Option | Why not |
|---|---|
| Patches of 1,024 pages instead of 256 | The count index is a quarter of the hottest rider's CPU time, and part of that is paid for each patch. But 32 such patches would hold about 1 GB, and readers wait while one is applied. Not measured. |
| Decoding only the matching tombstone of a link entry | A lookup decodes 1,024, which is about half of a link sweep. That projects to under a minute for the hottest rider. |
| A cheaper count of removed rows | It is 8% of the dense store's hottest rider, mostly for sorting, which ends at 2 million rows. |

## An erasure of 17.6 s on an idle cluster

One run of `day30` showed it just after a restart with expired links, which was the first suspect. But the two other clusters on that machine took 17.4 and 19.3 s for their erasures in the same seconds, in the middle of their series, and no scenario logged a line for 17 s. Discovery and sweeps took under 1.2 s in each. So the machine or its disk stalled. It was not reproduced.
