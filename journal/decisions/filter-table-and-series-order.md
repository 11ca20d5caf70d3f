# A table of value filters, and data points by series

**Problem.** After [the first indexes](read-indexes.md), the on-call queries took 1.8 times the CPU of the best peer in the geometric mean (2.2 on another seed). A unique ID read the summary of every page, 14 µs each. A PromQL selector read every page of points, and sent each point as a row.

All times are from a 32-vCPU Xeon guest at a load average of 50 to 100.

## Value filters

| Option | A search reads | A scrub adds, for each page | Decision |
|---|---|---|---|
| In the page summary, as before | A third of the bytes, in one read for each page | Nothing | |
| Transposed, in 8 strips | An eighth of the filters for a value; nearly all for the 7 grams of a UUID | 8 writes | Not built |
| Blocks of 16 pages with a block table | 1 to 3% | 2 reads and 2 writes | Not built |
| Inside the page entry | 1 to 3% | Nothing | Not built. It needs one size for all pages, and makes every read of the page table 2 to 4 times as large. |
| One frame for each page, in a table for each signal | 1 to 3%, sequentially | One write, whose offset the summary has | Chosen |

A filter in the summary could leave the resource to the page. One outside it cannot, so a search first looks for the value in the dictionary of resources, and a third filter covers the resources that a page stores. Values now take 16 bits instead of 12, because each false page costs as much as the filters of a hundred. Integers are in the filters too, for numeric IDs. A search gives the filters up if over 7/8 of the first 16 KiB pass.

**The audit.** A filter apart from its page can be torn from it by a patch in progress, so a plain comparison would report erased subjects that are not there. The summary has the checksum of its filters: if that matches, they must be exact. Otherwise `inspect` tests them for the audited value only, so it would miss the bits of other values in such a frame. The tests of scrubs require exact filters everywhere.

## Data points

| Option | Expected effect | Decision |
|---|---|---|
| Runs sorted by metric, and no change to the merge | Selects by name, but each shard has 17 times the cells in its time table, and a service has a page for each scrape | Not built |
| Shards by resource; runs and merges by resource and metric; name bits in the page entry | A closed page has few metrics of one resource. Runs stay as they were. | Chosen |
| Also by attributes, with XOR-coded values and postings | 2 to 4 B a point | Not built. A second page format for every scrub, backfill and audit. |

A resource leaves its shard once it has a sixteenth of a share of one source's rows, so a gateway makes no shard hot. Only a closed window gains; the dashboards of the last hour gain from the packing below alone.

**Packing.** A storage node sends the cumulative points of one series in a page as one row without a position. After a failover they can arrive twice, which changes nothing, because one sample counts for each millisecond. Deltas add up, so they still travel as rows. Partial sums on the storage nodes were not built: a series still spans windows, and a busy resource spans shards.

**What it cost.** An instant query in a closed window decodes the hour of each series: `histogram_quantile` went from 1.9 to 2.1 or 2.5 s. The listing of metric names went from 7 to 26 ms, until the covers of a node shared their classes.

## Each change by itself

Single runs of CPU time, one after the other, so differences under 20% mean little.

| Change | Query | Before, ms | After, ms |
|---|---|--:|--:|
| Filter table | Request ID; unique attribute; ride ID | 237; 401; 682 | 19; 33; 24 |
| Order of points | One service; 4%; 10%; 30% of the series | 25; 3,040; 6,040; 8,170 | 17; 816; 2,637; 5,369 |
| Packing, and one translation of each attribute list | The same | 17; 816; 2,637; 5,369 | 11; 464; 1,612; 3,282 |
| Shared covers, and `job` without the other labels | Metric names; values of `job` | 26; 43 | 7; 20 |
| Key cache, uniform dictionaries, AVX2 search, joined prefetch | Count by status code; common phrase | 1,613; 1,696 | 1,430; 1,619 |
| Pages in the order of their longest span | 100 slowest spans, all in one window | 935 | 62 |
| A cache of services by resource, in the service graph | Service graph | 20,300; 20,200 | 19,000; 22,100. Dropped. |

**Wrong guess.** The tuning of attribute scans was to give 1.7 times, and gave 1.1 to 1.2. Reading and decompressing are now half of such a scan. Huffman tables of 10 bits were not measured by themselves.

## Costs

| | Before | After |
|---|--:|--:|
| Lean ingest, records/CPU-s, alternately at 300,000 a second | 114.5k, 105.7k, 109.7k, 118.5k | 107.0k, 101.9k, 104.2k, 106.0k |
| The same with both clusters at once on the same cores, at 250,000 | 94.8k, 94.1k, 93.8k | 93.7k, 93.0k, 94.8k |
| The same at 100,000 | 71.8k | 71.3k |
| Share of the nodes' CPU in that run: building; merging | 11.9%; 5.0% | 12.0%; 5.5%. The filters are 0.4%, before and after. |
| Lean, B a copy, at 300,000 and 250,000 a second | 42.9 to 43.4 | 43.0 to 43.8 |
| Merge of 40 runs, ns a row | 587, 515, 498 | 686, 541, 541 |
| Cold scrub of one rider in that block: writes; mean CPU, ms | 175; 4.39, 3.91, 3.98 | 179; 4.44, 4.03, 4.08 |

**The two measurements of ingest disagree.** Alternate runs lost 6%, in each of four pairs, while other work on the machine varied. Simultaneous runs, which share that noise, lost 0.5%, and the profile explains 0.6%. A quiet machine has to settle it. The scrub is `BenchmarkBlock -segment.runs 40 -segment.cold`; the whole day-30 projection was not repeated.

## Result

`tombline-load bench --only reads --records 21600000`, three nodes and each peer on the same three cores, closed windows, three alternating runs; the figures before are one run. All answers were right. The geometric mean fell from 1.8 to 1.05, and the rows above 2 from 26 to 20. The target is 0.5 and none. The two loads have the same records in other windows, which moves the queries of the last 5 minutes and the slowest spans. That last row precedes its change above. The dashboard of all services is not in either mean.

| Query | CPU, ms | Peer's CPU, ms | Ratio | CPU before, ms | Ratio before |
|---|--:|--:|--:|--:|--:|
| metrics: rate, one service, 1 h | 12.4 (11.5 to 13) | 1.62 (1.55 to 1.76) | 7.7 | 25.2 | 15 |
| metrics: sum by job of 30% of the series, instant | 1210 (971 to 1230) | 308 (272 to 374) | 3.9 | 901 | 4.4 |
| metrics: sum by job of 30% of the series, 1 h | 3640 (2970 to 3670) | 1130 (965 to 1230) | 3.2 | 8170 | 7.4 |
| metrics: sum by job of 10% of the series, 1 h | 1680 (1620 to 1920) | 299 (284 to 343) | 5.6 | 6040 | 12 |
| metrics: sum of 4% of the series, 1 h | 582 (525 to 656) | 166 (154 to 194) | 3.5 | 3040 | 16 |
| metrics: histogram_quantile, one service, 1 h | 23 (19.5 to 23.4) | 5.92 (5.75 to 6.1) | 3.9 | 26.6 | 5 |
| metrics: histogram_quantile, all services, instant | 2530 (2470 to 3130) | 939 (924 to 1200) | 2.7 | 1880 | 1.6 |
| metrics: histogram_quantile, all services, 1 h | 8830 (7950 to 9000) | 5130 (4060 to 5690) | 1.7 | 11.5k | 3.4 |
| metrics: label values of job | 18 (15 to 19.8) | 0.703 (0.657 to 0.766) | 26 | 42.6 | 47 |
| metrics: metric names | 7.59 (6.95 to 8.02) | 0.208 (0.0791 to 0.236) | 36 | 7.38 | 20 |
| metrics: 20-panel dashboard of one service, 1 h | 125 (112 to 156) | 17.4 (17.2 to 18.5) | 7.2 | 307 | 15 |
| metrics: 20-panel dashboard of all services, 1 h | 35.3k (34.2k to 35.6k) | 12k (12k to 15.1k) | 2.9 | timeout |  |
| logs: request ID in all bodies, native | 14.9 (14.3 to 16.3) | 39.4 (33.5 to 40.1) | 0.38 | 237 | 4.9 |
| logs: request ID in all bodies, Loki | 15.3 (14 to 16) | 40 (34.1 to 41.6) | 0.38 | 214 | 4.9 |
| logs: substring of a request ID, native | 1480 (1300 to 1490) | 1470 (1460 to 1470) | 1 | 1720 | 1.1 |
| logs: common phrase, newest 100, native | 52.2 (50.1 to 57) | 302 (295 to 378) | 0.17 | 65.2 | 0.2 |
| logs: common phrase, newest 100, Loki | 66 (63.9 to 69.6) | 304 (237 to 367) | 0.22 | 86.6 | 0.3 |
| logs: common phrase, count, native | 1400 (1360 to 1460) | 1590 (1540 to 1710) | 0.88 | 1580 | 1.1 |
| logs: common phrase, count, last 5 min, native | 640 (610 to 669) | 171 (167 to 179) | 3.7 | 516 | 3.1 |
| logs: phrase in the busiest service, count, native | 1380 (1350 to 1400) | 223 (219 to 238) | 6.2 | 1490 | 7.2 |
| logs: phrase in a medium service, count, native | 814 (782 to 855) | 14.6 (14.3 to 15.7) | 56 | 736 | 48 |
| logs: regex, count, native | 1150 (1130 to 1170) | 1300 (1220 to 1360) | 0.88 | 1520 | 1.1 |
| logs: case-insensitive word, count, Loki | 1310 (1300 to 1350) | 18.8k (18k to 18.9k) | 0.07 | 1750 | 0.086 |
| logs: unique attribute value, native | 22.6 (22.3 to 23) | 26.5 (25.6 to 26.7) | 0.85 | 401 | 13 |
| logs: unique attribute value, Loki | 31.3 (30.7 to 33.7) | 25.7 (24.8 to 26.3) | 1.2 | 533 | 18 |
| logs: count by city, native | 473 (455 to 524) | 563 (543 to 578) | 0.84 | 755 | 1.1 |
| logs: count by city, Loki | 692 (660 to 725) | 618 (599 to 644) | 1.1 | 1020 | 1.6 |
| logs: count by service, native | 6.48 (6 to 6.49) | 20.8 (20.2 to 22.6) | 0.31 | 8.23 | 0.26 |
| logs: label values of service_name, Loki | 6.14 (5.85 to 6.25) | 20.6 (19.8 to 21.9) | 0.3 | 8.85 | 0.33 |
| logs: 20-panel dashboard of four services, Loki | 11.5k (10.9k to 12.3k) | 1070 (955 to 1160) | 11 | 14.5k | 14 |
| traces: trace by ID, Jaeger | 1.99 (1.45 to 2.04) | 30.6 (25.5 to 36.4) | 0.065 | 3.52 | 0.11 |
| traces: spans of a rider, count, native | 1.89 (1.87 to 2) | 164 (153 to 170) | 0.012 | 3.51 | 0.025 |
| traces: ride ID in all services, native | 17.6 (16.6 to 17.9) | 174 (164 to 184) | 0.1 | 682 | 3.8 |
| traces: ride ID in the busiest service, Jaeger | 17.9 (17.6 to 19.1) | 230 (211 to 264) | 0.078 | 512 | 1.7 |
| traces: status code 429, count, native | 988 (944 to 1020) | 334 (267 to 352) | 3 | 1320 | 4.3 |
| traces: route-like attribute, count, native | 1150 (1130 to 1160) | 122 (116 to 148) | 9.4 | 1760 | 11 |
| traces: count by status code, native | 1050 (1050 to 1220) | 494 (434 to 610) | 2.1 | 1400 | 2.5 |
| traces: count by status code, last 5 min, native | 649 (646 to 668) | 141 (123 to 152) | 4.6 | 583 | 3.7 |
| traces: count by service, native | 6.96 (6.3 to 7) | 178 (160 to 190) | 0.039 | 8.77 | 0.038 |
| traces: p99 by span name, busiest service, native | 393 (387 to 412) | 656 (632 to 736) | 0.6 | 652 | 0.67 |
| traces: p99 by span name, medium service, native | 198 (193 to 212) | 104 (93.4 to 104) | 1.9 | 346 | 2.7 |
| traces: p99 by span name, all services, native | 731 (713 to 838) | 6260 (5450 to 6530) | 0.12 | 740 | 0.11 |
| traces: p99 by attribute, busiest service, native | 1190 (1140 to 1200) | 583 (534 to 614) | 2 | 1590 | 2.6 |
| traces: p99 by attribute, medium service, native | 638 (624 to 644) | 104 (102 to 112) | 6.1 | 832 | 7.7 |
| traces: p99 by attribute, all services, native | 1480 (1470 to 1670) | 5890 (5400 to 6300) | 0.25 | 1620 | 0.34 |
| traces: 100 slowest spans, native | 898 (785 to 991) | 4590 (4550 to 4610) | 0.2 | 198 | 0.057 |
| traces: traces over 1 s, busiest service, Jaeger | 82 (77.3 to 86.8) | 126 (125 to 128) | 0.65 | 63.6 | 0.55 |
| traces: services, Jaeger | 20.3 (19.6 to 20.4) | 383 (368 to 393) | 0.053 | 19.5 | 0.062 |
| traces: operations of the busiest service, Jaeger | 16.9 (16.5 to 17.1) | 25.3 (24.3 to 25.9) | 0.67 | 17.7 | 0.7 |
| traces: service graph, Jaeger | 23.6k (22.8k to 23.9k) | | | 19.4k | |
| traces: export of the busiest service, 2.19M spans | 22.8k (21k to 22.9k) | 8820 (7830 to 10.2k) | 2.6 | 17.7k | 1.7 |

## What is left

- A phrase or an attribute in one service reads most pages, because rows are ordered by rider. Decompression is 70% of the worst row.
- A frame for frequent keys would add about 3 B to a span of 31, or need its own path in every decoder and merge.
- The service graph and the export have flat profiles, and are unchanged.
- A PromQL request holds all its series, so a million need a large node.
