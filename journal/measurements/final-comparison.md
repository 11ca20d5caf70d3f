# The final comparison with 0.3.0

## CPU time and memory

`scripts/compare-ingest --duration 75s --traffic TRAFFIC -- --rate RATE`, without a rate for phones. 6e405934 and 0.3.0 ran alternately, three times after one warm-up each, on a dedicated 32-vCPU AMD EPYC guest. The five clusters ran at once, each with three nodes on four cores, on tmpfs. All 30 runs had erased senders, exact counts and no warning. The two lean rates are about 70% and a third of what 0.3.0 sustains on four cores.

| Traffic, records/s | Records/CPU-s | 0.3.0 | Ratio of the medians | Pairs |
|---|---|---|--:|---|
| Lean, 300,000 | 145.5k; 146.1k; 143.0k | 89.3k; 102.5k; 102.9k | **1.42** | 1.63, 1.43, 1.39 |
| Lean, 140,000 | 122.4k; 121.1k; 115.1k | 76.7k; 87.4k; 87.7k | **1.38** | 1.60, 1.38, 1.31 |
| Rich, 100,000 | 61.7k; 60.9k; 62.5k | 44.7k; 51.1k; 50.0k | **1.24** | 1.38, 1.19, 1.25 |
| Mostly logs, 300,000 | 140.8k; 138.3k; 137.2k | 95.3k; 107.9k; 105.5k | **1.31** | 1.48, 1.28, 1.30 |
| Phones at their peak, requests/CPU-s | 7,826; 7,797; 7,582 | 6,522; 7,444; 7,067 | **1.10** | 1.20, 1.05, 1.07 |

**The targets of 1.5 times and of 10,000 requests are missed.** The first pair overstates the gain: that run of 0.3.0 was 10 to 13% below its others, and its guest waited 17 s for the host, against at most 3. Phones reached 280,000 records/s, and 252,000 with 0.3.0.

Each cell has the median, and then that of 0.3.0. Memory is the resident size of the largest node: its median in the second half of the load, and its peak.

| Traffic, records/s | Ack p99, ms | Queryable p99, s | Erasure p99, s | Its worst run | Steady, MiB | Peak, MiB | Bytes a copy |
|---|--:|--:|--:|--:|--:|--:|--:|
| Lean, 300,000 | 54; 382 | 2.7; 0.8 | 28.4; 6.8 | 31.0 | 424; 265 | 1,099; 976 | 42.6; 43.1 |
| Lean, 140,000 | 53; 332 | 2.5; 1.3 | 32.4; 6.3 | 33.6 | 274; 231 | 630; 587 | 42.9; 42.6 |
| Rich, 100,000 | 54; 352 | 2.5; 1.6 | 21.8; 9.0 | 28.9 | 353; 292 | 974; 924 | 109.6; 103.6 |
| Mostly logs, 300,000 | 54; 374 | 2.5; 1.3 | 30.2; 8.0 | 34.1 | 407; 264 | 963; 963 | 43.3; 42.8 |
| Phones | 72; 75 | 2.8; 2.6 | 21.1; 16.1 | 22.8 | 605; 553 | 1,226; 1,395 | 46.9; 46.8 |

The steady memory is 1.1 to 1.6 times that of 0.3.0, and the peak 0.9 to 1.1 times. Without erased senders the two are equal, at 293 and 300 MiB: 0.3.0 takes less with them, probably because it then cuts its segments early.

## Acknowledgements

`scripts/compare-ingest --duration 25s -- --rate 250000`, at 6e405934, in three alternating pairs on the same kind of guest, with exact counts. The guest waited 125 s for its host in our second run, and 102 and 52 s in the first and third of 0.3.0.

| Acknowledgement p99, ms | Now | 0.3.0 | Target |
|---|---|---|---|
| No erased senders, `--erased-fraction 0` | 47, 60, 46 | 85, 32, 40 | |
| 0.25% of the records name an erased rider | 55, 77, 53 | 545, 352, 397 | |
| The second row over the first | 1.17, 1.28, 1.15 | 6.4, 11, 9.9 | 1.5 |
| About 6% are dropped, `--erased-fraction 0.014` | 60, 97, 57 | 1,652, 430, 567 | 100 |
| `GOMAXPROCS=1`, three nodes on three cores, 150,000 records/s | 55, 94, 53 | 3,113, 2,819, 2,992 | 100 |
| A node is killed at peak, `tombline-load bench --only failover` | 94, 136, 83 | 513, 430, 545 | |
| Seconds until its partitions take writes | 1.23, 1.22, 1.22 | 1.43, 1.16, 1.34 | 3 |

Erased senders cost 17 to 18% of the records a CPU-second, and 29 to 37% in 0.3.0. **That is most of the gain over 0.3.0.** Without them, the runs on a quiet host had 155k and 166k against 146k, or about 1.1 times.

## Day 30

One run of each model at 0a601d34, alternately with 0.3.0, on a contended host.

`taskset -c 16-23 tombline-load day30 --workloads W --month-windows 360 --rebuild-rate 35 --tombline BIN --cpus 0-3 --cpus 4-7 --cpus 8-11 --cpus 12-15`. Every answer was right (exit 0). All but the input rows are projections. Cells: now; 0.3.0.

| Day 30 | scattered | rides | late | Target |
|---|--:|--:|--:|--:|
| All CPU, records/CPU-s | 104k; 90.0k (**1.16x**) | 120k; 112k (**1.07x**) | 92.3k; 95.8k (**0.96x**) | 1.4x |
| Input: write path at the peak, rounds of 5 s | 137k; 128k | 153k; 140k | 127k; 136k | |
| 20,000 erasures a day, cores | 5.35; 8.26 | 3.53; 3.60 | 7.27; 7.56 | no more: met |
| The same if no two files shared a sweep | 9.74; 14.3 | 3.88; 5.49 | 12.2; 14.8 | |
| Erasure p99 at full load, s | 20.4; 15.8 | 29.0; 13.3 | 20.3; 13.2 | 60 |
| 20,000 at once, min | 34.4; 36.8 | 26.9; 29.3 | 48.9; 41.8 | 60 |
| The hottest rider, min | 5.13; 6.57 | 5.78; 5.70 | 8.63; 9.92 | |
| Cold reads of a trace; p99 ms (now) | 262; 21 | 259; 23 | 258; 8.9 | 300 ms |
| Cold reads of a rider's newest 100; p99 ms (now) | 414; 35 | 295; 52 | 409; 23 | 300 ms |
| Cold reads of an absent trace or rider; p99 ms (now) | 232; 20 | 232; 21 | 232; 7.3 | 300 ms |
| Slowest search or count, older 15 min; older hour, s (now) | 0.062; 0.091 | 0.055; 0.065 | 0.072; 0.081 | 3 |
| Restart until an erasure completes, s | 4.85; 5.62 | 4.83; 4.57 | 5.5; 3.82 | |
| Memory of a storage node, GiB a core | 0.526; 0.480 | 0.549; 0.488 | 0.592; 0.557 | |
| Writes of erasures, MB/s a node | 7.22; 7.62 | 4.67; 5.55 | 8.51; 9.18 | |

In each of our columns the command warned that one or two predictions were over 25% too high, so the erasure figures are uncertain.

**A mistake of the benchmark:** its ingest had no erased senders. It has them now, but only its write path was measured again, at 72ee2977: three alternating pairs of `scripts/compare-ingest --duration 40s -- --rate 0 --concurrency 64` with rounds of 5 s.

| With erased senders | scattered | rides | late |
|---|--:|--:|--:|
| Write path, records/CPU-s | 124k (110 to 137); 81.8k (65 to 90) | 124k (107 to 139); 82.6k (65 to 89) | 112k (93 to 126); 73.5k (59 to 80) |
| Ratios of the pairs | 1.69, 1.52, 1.51 | 1.64, 1.50, 1.55 | 1.57, 1.53, 1.56 |
| Records/s of the closed loop | 654k; 182k | 666k; 188k | 637k; 185k |
| All CPU on day 30, calculated: that median plus the other costs of the table above | 96k; 64k (1.50x) | 101k; 72k (1.41x) | 84k; 60k (1.41x) |

**That does not show that the target of 1.4 times is met.** The closed loop holds 0.3.0 at 28% of our rate, where its fixed costs weigh more.

With 10 million tombstones, 72ee2977 had 0.98 and 0.99 times the records a CPU-second, and 51 to 64 MB more heap. A third run exceeded its time limit.

## Overload

At 85495ac4, in three alternating pairs.

`tombline-load bench --repeats 1 --time-scale 0.67 --only SCENARIO --cpus 0-3 --tombline BIN`. Runs 1, 2, 3. In our third run the guest waited 31 s for the host (the others at most 4).

| Figure | Now | 0.3.0 | Target |
|---|---|---|---|
| Goodput at twice the peak, HTTP, % | 116, 112, **86** | 112, 99, 88 | 90 |
| The same, gRPC | 109, 100, **85** | 117, 105, 91 | 90 |
| Live records that pass a replay storm, % of offered | 103, 99.5, 98.8, no failed attempt | 52, 54, 55 | all |
| Their ack p50; p99, ms | 90, 56, 55; 524, 202, 187 | 3,510, 2,820, 2,600; 9,820, 9,620, 9,430 | |
| Storage paused 98% of the time: offered records/s (70% of each side's peak) | 360k, 404k, 317k | 210k, 221k, 219k | |
| Its ack p99, ms | 55, 54, 63 | 2,880, 3,790, 3,790 | 100 |
| Its queryable p99; maximum, s | 3.7, 6.4, 4.6; 4.0, 6.5, 4.8 | 8.9, 12.2, 12.0; 9.1, 13.6, 12.4 | 10; 30 |

Goodput missed its target in the run with the contended host.
