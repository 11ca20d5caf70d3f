# Searches and counts of the last hour

## Problem

They must be no slower than in `e9dc277`. On 15 million records, a count of one service by minute took twice the CPU, and a search for a rare service 1.7 times. The time table has a cell for each second, service and page, about one a row, and both read all cells of their range: the loop over the cells was half of the count's profile, and the checksums a tenth.

## Changes

CPU ms of three nodes for one query, from whole seconds. Each is the median of five batches of ten that alternated with `e9dc277`, at a load average near 45. The first row had `GOMAXPROCS` 32 and the others 4, so only its closed window compares.

| Change | Count of a service by minute, closed; open window | Spans of a rare service, closed window | `e9dc277` in that run |
|---|--:|--:|--:|
| None | 30 | 32 | 14; 18 |
| Skip the blocks without the service's two bytes with `bytes.Contains`, and sum only that service (**little gain**) | 28; 26 | 23 | 13; 17 |
| A vector comparison of each block, and four checksums at a time | 13; 15 | 23 | 15; 20 |

I expected the byte search to skip most blocks cheaply. It stops at every occurrence of the first byte, and took 30% of the profile. Sizing the maps of groups in advance came with the last row, and gained nothing measurable for a count by service.

Two options were rejected on paper. One checksum over the XOR of many blocks misses four aligned zeroed blocks. Counts by page for more rows than 128 would list more pages than a search can read unordered.

## Rare services

Their errors still took 2.7 times as long in an open window, which had about 120 runs for each node to read. These are single runs beside `e9dc277` on a shared machine, with 11 million records. [scans-beside-ingest.md](scans-beside-ingest.md) has the cache and the Loki selector.

| Change | Effect |
|---|---|
| Cache service blocks and totals, and plan a segment once if its first time slice lists all pages of the service | File reads for the errors: 240 to 315 before, 64 to 87 after, 81 in `e9dc277` |
| Read a page once, whole, while the result lacks rows | Reads for the log records: 441 to 305; CPU 1.08 to 0.94 times that of `e9dc277` |
| Prefer the time table to the counts by page when it costs less than the pages that it spares | Reads for the spans, repeated: 652 to 404. A first search gains little: 655 to 611 |
| Leave out a run before planning if its cached totals lack the service | An absent service in 21 runs a node: 6.6 to 3.6 CPU ms |
| Groups in one flat table, without an allocation for each | Count of log records by service: 1.13 to 1.17 times the duration of `e9dc277` before, 0.87 to 1.0 after |
| Plan as many runs at once as their cached totals say the result needs | Spans: 2.1 to 1.9 times the duration of `e9dc277`; log records: 1.7 to 1.5. Two alternating runs. It came after the figures in the manual |
| Counts by page in runs without a dense period, for up to one row in 16,384 (**failed**, `2abca66`) | Log records: 6.0 to 2.8 MB read, but 5.0 to 4.9 ms. Spans: 6.4 ms in both. Runs grew by 0.25% |
| The calling goroutine is one of the workers; 16-bit services of resources | Not measurable by themselves |

I expected equal file reads to give equal times. They did not: half of such a search is reading and decoding whole pages for about one row each.

## Selected rows, merged runs and the share of a node

The data is that of the scenario `last-hour`: 11.2 million records on three nodes with `GOMAXPROCS` 4, on a shared machine at a load average of 10 to 50. A temporary patch fixed the window at 6 row shards and kept it open across restarts, which left 138 runs for a node to read. Old and new clusters ran side by side, took batches of ten searches in random order, and then swapped their binaries. One start of a cluster differs from the next by about 7%, so smaller gains are uncertain.

| Change | Gain by itself | Decision |
|---|---|---|
| Decode only the selected rows of a page that has up to 12 (`5dd13bc`) | Spans: 9% less CPU in an open window, 14% in a closed one, and 6% less time in both. Errors and log records: within the noise | Kept |
| Give each node an equal share of the shards. The greedy choice gave them 2, 1 and 3 | 10 to 13% less time in an open window, 3 to 9% in a closed one | Kept as `0162b07` |
| Merge every 12 runs of an open row shard (`8a81cfa`) | 5 to 12% less time, in the table below | **Reverted.** The load took 114.1 to 114.5 CPU seconds instead of 104.6 to 108.0 (+8%), and wrote 5.5 to 5.7 GB instead of 4.8 (+18%); three loads beside four |
| One map and CLOCK eviction in the cache (`f5f5b15`) | Excluding the runs without the service: 0.31 instead of 0.37 ms. Totals were 14% shorter in one comparison and 7% longer in the next | **Reverted** |
| Cache the fences of a run's time table, and read a sparse page once even when the result is full (`72000d0`, measured only together) | From 6% shorter to 7% longer | **Reverted** |

The equal share was timed alone as `129082e`, which calls `BalanceFirstNodes` for every window. That took 65 instead of 10 ms for a month of 138,240 shards, and the probes of a search by subject assign windows too. A window already opens with balanced first holders, so `0162b07` reads from those while they are balanced, in 13 ms.

Duration relative to `e9dc277`: the geometric mean and the worst of 12 medians of 60 searches. Every cluster was restarted before a service was asked for again.

| Rare service | `e9dc277` | Open, before | Open, kept changes | Open, with merged runs too | Closed, before | Closed, kept changes |
|---|--:|--:|--:|--:|--:|--:|
| Errors | 3.2 ms | 1.39; 1.60 | 1.22; 1.36 | 1.16; 1.37 | 1.13; 1.48 | 1.03; 1.17 |
| Spans | 6.2 ms | 1.34; 1.54 | 1.16; 1.38 | 1.02; 1.29 | 1.21; 1.37 | 1.02; 1.16 |
| Log records | 4.8 ms | 1.51; 1.72 | 1.28; 1.42 | 1.14; 1.26 | 1.24; 1.45 | 1.09; 1.27 |

**The target is still missed**, also with merged runs, whose column is the load that ended with the fewest files: 24 for a node to read.

Wrong guesses:

- I estimated 300 ns a row for merging. It was about 740, with the copy to the second holder, on runs of only 27,000 rows.
- Merged runs first seemed to reach the target, at 0.89 to 0.98. That cluster had not been restarted with the other regrouped ones, and had the services in its cache.
- I looked for the gap in CPU profiles, but a closed window took less CPU than `e9dc277` and more time. Only timing each phase on each node showed the uneven shares.

## What is left

- Each run has an index and dictionaries of its own. In an open window, a node spends about 0.35 ms on excluding runs and 0.3 to 0.8 ms on planning the others, and dictionary blocks take a tenth of the CPU of a first search. One row still needs the whole text of its columns decompressed. Less of any of these needs another format.
- The open window of `last-hour` varies between runs. Its first half-second round decides the number of row shards, which was 11 to 63 in five equal loads. In one of them the window was merged after the restart that should only stop the rounds.
- A count that starts within a second reads every page with a row of that second, and a block spreads those rows by owner. On 50 million records it took 115 ms, against 45 ms in an earlier run of `aba2d96`; alternately on 10 million they were equal.
