# Encoding a row once

## Problem

The write path should reach 1.5 times the efficiency of e9dc277, and is at about 1.0. After the log, a row is encoded four times and decoded three times. The designs that remove such passes had been [rejected only on paper](passes-after-the-log.md#rejected-on-paper). They are now built and timed. **None gains more than 6%, and encoding once loses 7 to 16%.**

## The designs

Commit `789e2c8` has all of them behind the variable `TOMBLINE_DESIGN`, and `bc5264f` reverts it.

| Name | Design |
|---|---|
| `opaque` | The leader packs the span IDs, duration, kind, attributes, body and rest of a row into one string. The cut segment, the slice and the run only copy it, and the merge encodes it. What rounds change or counts read stays in columns: symbols, time, status, position, trace ID, subjects and owners. |
| `minlz` | Those strings are compressed by page or block. |
| `opaque-cut` | Rows are opaque up to the run, which is dense. |
| `move` | The merge copies every page, and rewrites only its dictionary IDs. With `opaque-cut`, a row is also encoded only once. |
| `unsorted`, `unindexed` | The cut segment is in the order of arrival, and has no count index and no trace index. |
| `plain` | Cut segments, slices and runs have their columns, but no MinLZ. |
| `large-cut`, `large-run` | Pages of 64 KiB in place of 16. |
| `source-runs` | A source sorts and writes runs itself, without slices. It was built only in the benchmark without I/O. |

## In a cluster

Five or six clusters of three nodes ran at the same time, each with `GOMAXPROCS=4` and a round each 6 s, on a 32-vCPU AMD EPYC guest that other work kept at a load of up to 165. **No design was timed on an idle machine or across a real network.** The figures are records a CPU-second over those of the unchanged code in the same run, which had 96k to 115k for lean records and 40k to 45k for rich ones.

```sh
echo 'regroup_interval: 6s' >rounds.yaml
TOMBLINE_DESIGN=opaque,minlz tombline dev --dir data --config rounds.yaml
# Also --profile rich --rate 70000, and --mix 19,81,10.
tombline-load services --cluster-file data/cluster.json --protocol grpc --gzip --concurrency 64 --duration 20s --erasure-rate 0.25 --rate 200000
```

| Design | Lean | Rich | Mostly logs | Bytes between nodes: lean, rich | Segment bytes written: lean, rich |
|---|---|---|---|--:|--:|
| Unchanged | | | | 295, 683 | 340, 849 |
| `opaque` | 0.91, 0.90, 0.91 | 0.84, 0.87, 0.88 | 0.93, 0.93, 0.93 | 483, 1,788 | 662, 2,691 |
| `opaque,minlz` | 0.97, 0.96, 0.97 | 0.99, 0.98, 0.99 | 0.98, 1.00, 0.97 | 309, 675 | 365, 832 |
| `opaque-cut,move` | 0.99, 0.94, 0.94 | 0.96, 0.94, 0.96 | 0.95, 0.98, 0.95 | 421, 1,426 | 539, 1,965 |
| `move` | 1.04, 1.02, 1.02 | 1.02, 1.05, 1.06 | 1.02, 1.03, 1.03 | 296, 693 | 341, 861 |
| Unchanged, second series | | | | 297, 731 | 339, 850 |
| `opaque,unsorted,unindexed` | 0.87, 0.89, 0.92 | 0.93, 0.88, 0.93 | 0.95, 0.94, 0.92 | 489, 1,830 | 659, 2,670 |
| `unsorted,unindexed` | 0.99, 0.98, 1.02 | 1.01, 1.03, 1.02 | 0.98, 1.02, 0.98 | 303, 713 | 341, 850 |
| `plain` | 0.95, 0.98, 1.00 | 0.99, 0.98, 1.00 | 1.00, 1.02, 0.99 | 354, 1,123 | 447, 1,557 |
| `large-cut,large-run` | 1.00, 1.01, 1.01 | 1.03, 1.03, 1.02 | 1.03, 1.04, 1.02 | 292, 711 | 335, 788 |

Bytes are medians for one record. The first series had exact counts. The second ran with `--verify=false`, because `unindexed` finds no fresh trace.

On one-core machines, TCP costs 3 to 9 ns a byte at each end and an fsync 3. By calculation, `opaque` would add 2.1 to 4.4 µs to a lean record there.

## Without I/O

`BenchmarkDesigns` of `789e2c8` runs the designs in turn in one process. Times are ns a row. Each stage has its least time of three runs, or of nine for the unchanged code. Single totals were up to 62% higher.

| Design | Add | Cut | Split | Fill | Run | Merge | Lean | Rich | Logs | Bytes a row in the cut segment: lean, rich |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Unchanged | 59 | 289 | 234 | 105 | 260 | 266 | 1,213 | 3,404 | 1,465 | 39, 104 |
| `opaque` | 83 | 233 | 202 | 122 | 206 | 376 | 1,222 | 2,621 | 1,291 | 95, 434 |
| `opaque,minlz` | 83 | 308 | 282 | 148 | 273 | 391 | 1,485 | 4,078 | 1,556 | 44, 99 |
| `opaque,unsorted,unindexed` | 96 | 196 | 201 | 132 | 226 | 366 | 1,217 | 2,351 | 1,294 | 95, 436 |
| `opaque-cut,move` | 81 | 230 | 184 | 100 | 314 | 117 | 1,026 | 2,056 | 1,110 | 95, 434 |
| `move` | 64 | 309 | 260 | 114 | 283 | 125 | 1,155 | 3,062 | 1,322 | 39, 104 |
| `unsorted,unindexed` | 66 | 265 | 274 | 122 | 293 | 267 | 1,287 | 3,493 | 1,613 | 40, 109 |
| `plain` | 65 | 285 | 242 | 113 | 281 | 259 | 1,245 | 2,581 | 1,525 | 56, 227 |
| `source-runs` | 60 | 280 | 162 | 0 | 271 | 263 | 1,036 | 3,065 | 1,395 | 39, 104 |

**The premise was wrong: a pass costs its movement of rows, not their encoding.** The estimate for opaque runs was a gain of 250 ns. They save 54, and the merge then pays 110 more, because it can copy no page and must split every attribute list. The rest of a pass is loading rows in another order, translating their resources and indexing them, which any form needs. An unsorted cut segment only moves work into the round: its traces are in more pieces, and its slices have 43 bytes a row in place of 38.

## The bound

With `regroup_interval: 0s` there are no joins, slices or runs, only the cut segment and one merge, as in e9dc277. Every design for the rounds is slower than that. These clusters ran side by side for 30 s at 250,000 records a second, or 90,000 rich ones, at a load of 70 to 135. Rounds were 12 s apart, and e9dc277 had no erasures.

| Over e9dc277 | Lean | Rich | Mostly logs |
|---|---|---|---|
| No rounds at all | 1.26, 1.26, 1.28 | 1.29, 1.33, 1.25 | 1.18, 1.25, 1.23 |
| Before the changes below | 0.91, 0.88, 0.89 | 0.94, 0.94, 0.89 | 0.80, 0.93, 0.88 |
| With them | 0.90, 0.87, 0.92 | 0.95, 0.95, 0.89 | 0.80, 0.95, 0.88 |

So rounds that cost nothing would still miss the target. At this part load the path is also **below e9dc277**. An estimated 2% of its CPU time is the idle nodes in the 7 to 13 s more that the last round and the merges take to settle.

## What was kept

**A merge copies each page that has only one clustering key** (`6cfb845`), since no row of another run belongs inside it. These are merges of the 120 runs of `BenchmarkBlock`, 64 million rows, in turn.

| | Merge, ns a row: scattered riders; rides | Pages of a rider | Mean CPU time of a warm scrub, ms |
|---|---|--:|--:|
| Before | 511, 397, 349; 471, 408, 405 | 8; 11 | 4.8; 5.9 |
| Copying the pages of one key | 365, 367, 339; 412, 337, 372 | 8; 11 | 4.8; 6.3 |
| Copying all pages | 165, 206, 217; 203, 185, 254 | 16; 15 | 8.8; 10.1 |

A block keeps its size and has 2 to 4% more pages. `fa9e9e8` removes a second hash of each resource and a map lookup for each row. Together they took 0.5 to 2.5% off the passes in five of six pairs, and one pair was 8% slower. **In a cluster they are within the noise:** 0.99 to 1.04.

## Not kept

| Design | Why not |
|---|---|
| `move` | At 3.1 million rows a second it saves 0.5 cores more than the kept merge. 20,000 erasures a day over 720 blocks then cost 0.4 to 0.6 cores more, before their disk reads. Both are calculated from the table above. |
| Pages of 64 KiB | 0 to 4%, but the median service search took 8.2, 7.9 and 8.0 ms in place of 6.7, and a rider lookup 5 to 16% longer. |
| `source-runs` | It saves 180 ns, about 4%, in its best case of one source. On 28 nodes a run would have 19,000 rows and its own dictionary, and a block 3,360 inputs. That case was not timed. |
| Profile-guided optimization | 0.98 to 1.03. A first series showed 0.94 to 0.98, but there five clusters shared the other binary, and so probably its cache lines. |
| Prefix coding of attributes by key, in place of MinLZ | Not built. The distinct values of one rich page suggest 15 bytes a row more, for about 170 ns a pass. |

## Stored size

The format was not changed. These are the files of two runs of 20 s, in bytes for each record or point and one copy.

| | Lean, 6.6 million rows | Phone batches, 1.3 million |
|---|--:|--:|
| Pages and their table | 31.6 | 29.6 |
| Count, subject and trace indexes | 3.8 | 1.9 |
| Dictionaries | 2.4 | 2.6 |
| Link shards | 3.5 | 11.5 |
| Total | 41.3 | 45.6 |

A short run overstates two of these. Link shards expire after 13 hours, so they are under 2% of their figure on day 30. A window is sharded for an hour of its rate, so each lean block here has 275,000 rows and a whole dictionary. Three lean runs of 30 s took 39.2 to 39.6 bytes with their links, and the full block of `BenchmarkBlock` takes 33.4 to 33.6 without.
