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

## A second look

No change was made. One `bench --only last-hour --records 28000000` of `81761fb`, with the client and both clusters on three cores, gave these durations relative to `e9dc277`:

| | Not regrouped | Open window | Closed window |
|---|--:|--:|--:|
| Errors of a rare service | 1.24 | **3.2** | 1.45 |
| Its spans | 0.80 | 1.33 | 1.13 |
| Its log records | 0.76 | 1.16 | 1.23 |
| Count of log records by service | 0.76 | 1.14 | 1.03 |

Another open window, after one count by service had filled the cache of service blocks, gave 1.04, 0.99, 1.09 and 0.82 through a slower client. Its profile is flat: 21% decoding selected rows, 17% planning, 16% `pread` (which overlaps the others) and 10% finding the rows of the service in a page. Loading all service blocks and totals of a run at its first miss would improve the median by moving the work to the first search, so it was not built.

## Cache misses and the ledger read

**The "open window" of `last-hour` often is none.** Its restart closes the window, by the code whenever a holder reports after the controllers first plan. The runs are then merged, perhaps beside the first queries, which are the errors of a rare service. It happened in all three restarts that I examined, and may explain the 3.2 above. The scenario now names that state. My first two sets of profiles were of merged blocks without my knowing.

With merges disabled by a temporary patch, 11.2 million records stayed in 15 row shards of 69 runs, 345 for a node to read. `perf` then showed no flat profile: asking each run for the service was 20% of a search for errors, nearly all of it in four lookups with cold memory, and adding service names was 38% of a count. No format changed.

| Change | By itself |
|---|---|
| Row bound tables: a 4-byte slot for each service of a run, reached without a lock, and prefetched for all runs of a shard (`b9f4434`) | Listing the runs: 22% of the CPU for errors before, 16% without the prefetch, 7% with it |
| Find the rows of a service in the unpacked resource IDs, without writing each row (same) | 5.5% to 3.2% of the CPU for spans |
| Count by cached 128-bit digests of the names, and add the rows of a cut second by their service number (same) | The second removed 6% of a count's CPU, and 13% in a closed window. **The digests gained far less than the factor of four that I expected:** with the copy of all names that they made needless, 44% became 35%. Each probe still waits for the L2 cache |
| Search during the ledger read (`edc0397`) | Errors: 8, 9, 12 and 14% less time in four pairs of starts |
| One worker for each 8 pages or small plans; a resource block is cached only at its second use; twice the runs in a batch of a count (`66e73b9`, measured only together) | Errors 6 and 10%, spans 8 and 11%, the count 8%, log records nothing |
| Second chances instead of moving list elements in the cache (`4f4753c`) | Not timed alone. Its target was 3% of the profile for log records |

The search during the ledger read keeps I9 and I11. Its result counts only if the tombstones, the layout version and the number of partitions after the read are those from before the search. They never fall, so it has sent the requests that it would have sent later. After a ledger read that failed or brought tombstones, the next search waits as before, which limits the waste in a burst of erasures or without a quorum. A canceled search appears as `unavailable` in `tombline_query_duration_seconds`.

Duration relative to `e9dc277`, with the queries of `last-hour`. The client and all clusters shared three cores and took five queries at a time in random order, and the answers were compared. Each figure follows a restart of the new clusters and a warm-up round: three medians of 30 searches, or one of 30 counts.

| | 345 runs a node, before | After | Closed, before | After |
|---|--:|--:|--:|--:|
| Errors of a rare service | 1.60, 1.70, 1.62 | 1.01, 1.02, 0.92 | 0.99 | 0.87, 0.92, 0.94 |
| Its spans | 1.17, 1.23, 1.24 | 0.95, 0.96, 0.92 | 1.03 | 0.90, 0.92, 0.87 |
| Its log records | 1.42, 1.37, 1.44 | **1.12, 1.08, 1.12** | 1.12 | 1.01, 1.00, 0.99 |
| Count of log records by service | 1.32, 1.51, 1.46 | 0.94, 1.03, 0.97 | 0.91 | 0.81, 0.83, 0.84 |

One `bench --only last-hour --records 28000000`, which alternates every 30 queries, was worse:

| | Not regrouped | Closed by the restart | Closed window |
|---|--:|--:|--:|
| Errors of a rare service | 1.02 | 1.15 | 0.90 |
| Its spans | 0.73 | 1.00 | 1.03 |
| Its log records | 0.78 | 1.14 | 1.13 |
| Count of log records by service | 0.76 | 0.97 | 0.94 |

**The log records of a rare service still miss the target by about a tenth**, and its errors are level within the noise.

## What is left

- One row still needs the whole text of its columns decompressed, and a whole dictionary block: together 11% of the CPU for log records. The time table of each run with a match is read whole, which is 6%. Less of either needs another format.
- `last-hour` needs a way to stop the rounds without a restart. Its first half-second round also decides the number of row shards, which was 11 to 63 in five equal loads.
- Counts and the Loki, Jaeger and Prometheus APIs still wait for the ledger read.
- A count that starts within a second reads every page with a row of that second, and a block spreads those rows by owner. On 50 million records it took 115 ms, against 45 ms in an earlier run of `aba2d96`; alternately on 10 million they were equal.
