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

## What is left

- Each run has dictionaries of its own, so the first search for a service in an open window decodes a dictionary block for nearly every row. Merging runs before the window closes would add about 300 ns a row to ingest, a fifth of all encoding. Not built.
- Decoding only the selected rows of a page is not built either. It could spare at most a quarter of the CPU of such a search.
- A count that starts within a second reads every page with a row of that second, and a block spreads those rows by owner. On 50 million records it took 115 ms, against 45 ms in an earlier run of `aba2d96`; alternately on 10 million they were equal.
