# Scans by distinct value

**Problem.** Beside VictoriaLogs, VictoriaTraces and Prometheus on the same 21.6 million records and 13 million points, the geometric mean of 46 on-call queries was 5.8 times the peer's CPU, and three failed. A filter or a group on an attribute built every row and searched its attribute list and resource: 210 to 330 ns a span, against 5 to 22.

`tombline-load bench --only reads` has the data set and the queries. The figures below are from a machine whose other load changed the CPU time of unchanged code by up to 2.6 times, so most steps are given as shares of a profile.

**Roofline,** estimated from profiles. A page of 423 spans has 13 KB and 120 distinct attributes. Reading and checking it takes about 4 µs, and decompressing its attributes about 5 µs: 21 ns a span. A page of 256 log records decompresses 17 KB of bodies in about 16 µs: 63 ns a record. No evaluation gets below that without another format.

## What was built

| Step | Effect |
|---|---|
| A hint tests each distinct attribute of a page, and each resource of a segment, once. It only has to be necessary, so maps, arrays and slow expressions pass and are left to the evaluator. | `MatchRow` and `FillRow` leave the profile of a filtered count. A quarter of the rest is reading and decompression. |
| A count evaluates one row of each *class*: the rows that are equal in what the query reads. | A count by status code evaluates a dozen rows for each worker. |
| The literals that a regular expression requires are searched first, in the text of a whole page, ignoring case where it does. | `(?i)timeout` fell from 15.3 s to 2.5 s, in a period in which unchanged queries took twice their time. |
| A condition that a dictionary has decided is not evaluated again. | The regular expression on the metric name, 19% of a selector, is gone. |
| A histogram finds a bucket from its neighbor's index. | The binary search is 7% of a percentile. |
| A listing stops when it has every class of a segment; see below. | Metric names: 2,578 ms at first, then 6 ms. Operations: 746 ms, then 12 ms. |
| PromQL and the service graph reuse the rows of their stream, and a series predicts its successor. | 5,302 to 4,557 ms for a sum of 10% of the series, one run each. |

The evaluator still decides every result, so the semantics of keys exist once. `TestScansEqualTheEvaluationOfWholeRows` compares each kind of scan with it on whole rows. While reading for that, a wrong answer was found: the detected level missed an attribute if the query named another one.

### Classes by hash

A class is a 64-bit hash with a secret seed, not an interned tuple. Interning needs a table for each column, shared by the workers, and a bound on each. The hash needs one table for each worker. A billion different rows meet a wrong class with a chance of 2e-6.

**Wrong guess.** The first version put the keys of all conditions into the class. `{service_name=~".+"}` by city and minute then had 780,000 classes and gained nothing. Conditions that a hint has decided are now left out: 1,997 to 896 ms.

**Wrong guess.** A loop over the attributes of each row took 14% of a count, probably in mispredicted branches. One running sum over the page replaced it.

### Listings

| Option | Why not |
|---|---|
| Read the dictionaries | They mix the signals, omit the values that a page stores itself, know no times, and still hold a pending erasure. Each makes the answer wrong. |
| Cache the values of a segment | Another place in which a subject rests, and useless for a part of its time range. |
| Cache the number of classes and the pages on which each was first found | Chosen. |

The number is an upper bound under any time range and mask. A scan that has found as many is complete, and otherwise reads on. It returns only rows that it has read and masked, and the cache holds only page numbers. The first listing after a scrub or a merge is still a scan, and a range that never covers a segment never learns its number.

## Limits

PromQL ran two requests at a time within limits for 1 GiB. The limits now grow with the heap. Each request starts as a small one and moves to the large slots when it needs them. If none is free it gives up its work and waits, because waiting in the middle of a stream would hold a slot of the engine.

A count no longer waits for the end of the scans before it, on the coordinator or on a storage node. With 20 scans of 1 s on one worker, one of 5 ms ends within 0.5 s of simulated time.

The service graph joins the spans in passes over classes of traces.

| Rejected | Why |
|---|---|
| A join within each page, on the storage nodes | The spans of a trace can be in several runs and shards, and the rule for shared span IDs needs all of them. |
| Sampling traces | A rare call would be missing without notice. |

## Result

With the [value filters](read-indexes.md). Three nodes and each peer on the same three cores, closed windows, cached, three alternating runs after a warm-up. The peers are VictoriaLogs `361a88aa7`, VictoriaTraces `d1682f028` and Prometheus 3.16.0. The load average of the machine was 90 to 135 on 32 cores, so only the ratios mean much. Those of 0.3.0 are from an earlier run beside the same peers, under less load.

| Query | CPU, ms | Peer's CPU, ms | Ratio | Ratio of 0.3.0 |
|---|--:|--:|--:|--:|
| metrics: rate, one service, 1 h | 24.2 (23.2 to 25.1) | 1.57 (1.26 to 1.78) | 15 | 18 |
| metrics: sum by job of 30% of the series, instant | 986 (961 to 1090) | 306 (301 to 311) | 3.2 | 3.7 |
| metrics: sum by job of 30% of the series, 1 h | 7210 (7060 to 7900) | 830 (663 to 1180) | 8.7 | 14 |
| metrics: sum by job of 10% of the series, 1 h | 4700 (4600 to 4730) | 295 (256 to 318) | 16 | 26 |
| metrics: sum of 4% of the series, 1 h | 2930 (2710 to 3000) | 131 (120 to 157) | 22 | 25 |
| metrics: histogram_quantile, one service, 1 h | 26.4 (25.3 to 28.9) | 4.53 (4.37 to 4.89) | 5.8 | 6.3 |
| metrics: histogram_quantile, all services, instant | 2110 (2080 to 2160) | 1160 (1010 to 1470) | 1.8 | failed |
| metrics: histogram_quantile, all services, 1 h | 11k (10.9k to 11.2k) | 3770 (3300 to 3830) | 2.9 | failed |
| metrics: label values of job | 57.8 (56.2 to 65.4) | 0.829 (0.776 to 0.835) | 70 | 5,691 |
| metrics: metric names | 9.4 (8.87 to 9.48) | 0.316 (0.252 to 0.317) | 30 | 10,840 |
| metrics: 20-panel dashboard of one service, 1 h | 330 (317 to 346) | 19.7 (19 to 20.2) | 17 | 22 |
| logs: request ID in all bodies, native | 365 (324 to 385) | 24.9 (21.5 to 25) | 15 | 84 |
| logs: request ID in all bodies, Loki | 411 (373 to 440) | 22.2 (21.3 to 22.4) | 19 | 91 |
| logs: substring of a request ID, native | 335 (326 to 337) | 1190 (1180 to 1220) | 0.28 | 1.4 |
| logs: common phrase, newest 100, native | 60.6 (53 to 65.3) | 231 (230 to 250) | 0.26 | 0.31 |
| logs: common phrase, newest 100, Loki | 81.4 (79.7 to 87.8) | 252 (225 to 279) | 0.32 | 0.44 |
| logs: common phrase, count, native | 1540 (1390 to 1590) | 1390 (1270 to 1390) | 1.1 | 1.4 |
| logs: common phrase, count, last 5 min, native | 205 (202 to 210) | 370 (347 to 388) | 0.55 | 1.7 |
| logs: phrase in the busiest service, count, native | 1480 (1470 to 1480) | 203 (195 to 212) | 7.3 | 7.2 |
| logs: phrase in a medium service, count, native | 733 (673 to 773) | 11.3 (11.2 to 11.8) | 65 | 88 |
| logs: regex, count, native | 1440 (1380 to 1450) | 1440 (1340 to 1470) | 1 | 1.9 |
| logs: case-insensitive word, count, Loki | 1630 (1620 to 1770) | 17.9k (17.3k to 20.3k) | 0.091 | 1 |
| logs: unique attribute value, native | 433 (409 to 444) | 11.8 (11.7 to 11.9) | 37 | 342 |
| logs: unique attribute value, Loki | 488 (479 to 496) | 10.5 (10.4 to 11.2) | 46 | 427 |
| logs: count by city, native | 597 (578 to 602) | 497 (496 to 571) | 1.2 | 3.8 |
| logs: count by city, Loki | 815 (802 to 931) | 515 (510 to 585) | 1.6 | 8.4 |
| logs: count by service, native | 8.74 (8.38 to 8.91) | 8.32 (7.74 to 10.7) | 1.1 | 0.77 |
| logs: label values of service_name, Loki | 9.21 (8.48 to 9.62) | 9.48 (9.26 to 9.84) | 0.97 | 0.76 |
| logs: 20-panel dashboard of four services, Loki | 13.5k (13.2k to 14.8k) | 1040 (974 to 1090) | 13 | 15 |
| traces: trace by ID, Jaeger | 2.96 (2.74 to 2.98) | 27.7 (26.9 to 28.1) | 0.11 | 0.075 |
| traces: spans of a rider, count, native | 3.81 (3.05 to 4.03) | 125 (124 to 128) | 0.03 | 0.021 |
| traces: ride ID in all services, native | 666 (625 to 738) | 126 (121 to 128) | 5.3 | 32 |
| traces: ride ID in the busiest service, Jaeger | 540 (525 to 589) | 188 (155 to 195) | 2.9 | 8.1 |
| traces: status code 429, count, native | 1410 (1360 to 1430) | 282 (276 to 285) | 5 | 22 |
| traces: route-like attribute, count, native | 1540 (1490 to 1620) | 86 (81.3 to 94.8) | 18 | 57 |
| traces: count by status code, native | 1370 (1330 to 1410) | 471 (434 to 508) | 2.9 | 15 |
| traces: count by status code, last 5 min, native | 261 (258 to 267) | 108 (105 to 113) | 2.4 | 9.4 |
| traces: count by service, native | 9.33 (9.32 to 9.47) | 134 (112 to 134) | 0.07 | 0.054 |
| traces: p99 by span name, busiest service, native | 618 (599 to 669) | 849 (779 to 1050) | 0.73 | 1.5 |
| traces: p99 by span name, medium service, native | 302 (296 to 315) | 122 (119 to 124) | 2.5 | 3.5 |
| traces: p99 by span name, all services, native | 861 (816 to 961) | 6730 (6100 to 7430) | 0.13 | 0.49 |
| traces: p99 by attribute, busiest service, native | 1600 (1420 to 1630) | 696 (597 to 784) | 2.3 | 4.6 |
| traces: p99 by attribute, medium service, native | 1030 (950 to 1090) | 117 (110 to 126) | 8.8 | 9.5 |
| traces: p99 by attribute, all services, native | 2050 (1940 to 2250) | 6540 (6260 to 7320) | 0.31 | 1.5 |
| traces: 100 slowest spans, native | 447 (439 to 447) | 5620 (5330 to 5670) | 0.08 | 0.064 |
| traces: traces over 1 s, busiest service, Jaeger | 78 (76.2 to 79.2) | 138 (136 to 142) | 0.57 | 0.66 |
| traces: services, Jaeger | 22.5 (20.3 to 22.9) | 298 (267 to 306) | 0.076 | 0.083 |
| traces: operations of the busiest service, Jaeger | 19.1 (18.1 to 19.9) | 17.6 (16.1 to 18.7) | 1.1 | 43 |
| traces: service graph, Jaeger | 22.3k (20.8k to 23.8k) |  |  | failed |
| traces: export of the busiest service, 2.19M spans | 20.1k (19.2k to 24.7k) | 8550 (8160 to 10.5k) | 2.4 | 1.9 |

The geometric mean of the 46 queries that 0.3.0 answers fell from 5.8 to 2.2. The target is 0.5, with none above 2; 27 rows are above. The listings are repeated ones. The 20-panel dashboard of all services still fails, now at its timeout of 30 s. The peer's export is JSON lines, and ours Parquet.

The fastest queries seem worse here than in 0.3.0. Run alternately with the code before these changes, on 3 million records, they were equal within the noise, except for 4 to 7% more in three: the count of spans by service, the services, and the traces over 1 s.

## Not built

- **`rate` and `sum by` on the storage nodes.** The points of a series are in every shard, so no node has two adjacent ones. Packing the points by series on each node would help this data set, which has four points of a series in a segment, but not a cluster with hundreds of shards. It needs [storage by series](read-indexes.md).
- **Faster exports.** The profile is flat: Parquet 41%, of which zstd 18%, the scan 23%, matching and buffering 20%, the transfer 9%.
