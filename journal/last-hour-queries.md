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

## What is left

- A rare service costs a service block and a few count blocks in each run, so its errors take 2.7 times as long in an open window. Merging runs before the window closes would cost ingest CPU.
- A count that starts within a second reads every page with a row of that second, and a block spreads those rows by owner. On 50 million records it took 115 ms, against 45 ms in an earlier run of `aba2d96`; alternately on 10 million they were equal.
- A Loki selector `service_name` does not use the index. The label also matches other keys of that label form and values that are no strings, so it needs a stored flag that a file has neither. Not built.
