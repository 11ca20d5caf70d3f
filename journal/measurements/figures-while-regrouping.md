# Figures between e9dc277 and 9de10fd

These were published while regrouping was built, each from the commit that it names. [performance.md](../../docs/performance.md) has the current ones.

## Targets

Each figure is the median of three runs, with their range; a figure without a range is one run. Three Tombline nodes share four cores, as does each peer. [Method and hardware](#method-and-hardware) has the commands and the state of the machine. [Day 30](#day-30) and the spill targets have sections of their own below.

### Ingest

Stock traffic with gzip in a closed loop, at `f49d5d0`. Tombline keeps two durable copies and also handles retries and erasures. VictoriaTraces and VictoriaLogs keep one copy and acknowledge from memory.

| Traffic | Records/CPU-s | Victoria pair | Advantage | Bytes a record and copy | Victoria pair |
|---|--:|--:|--:|--:|--:|
| Lean | 160k (140k to 167k) | 35.7k (35.4k to 41.9k) | 4.5× | 41.5 | 118 |
| Rich | 68.6k (64.7k to 68.9k) | 21.9k (21.1k to 23.8k) | 3.1× | 98.1 | 215 |
| Mostly logs | 151k (147k to 173k) | 73k (66.6k to 78.7k) | 2.1× | 42.2 | 59.0 |
| Phone batches | 61.6k (53.4k to 62.7k) | 33.1k (29.1k to 34.5k) | 1.9× | 44.7 | 80.5 |

Other jobs kept the load average at 37 to 212, so trust the ratios more than the absolute figures. The lean size includes the link rows, which expire after 12 hours, and **misses** the target of 40 bytes here. The 50 million records of [the queries](#queries) take 39.6.

With **the OpenTelemetry Collector as the sender**, at 250,000 records/s, `f49d5d0` ingests 129k records a CPU-second (111k to 134k) and `e9dc277` 131k (115k to 138k): **0.99×**. Each node has one Collector with the default gRPC exporter, which sends no ingest ID. All counts were exact.

```sh
cd test/otel && go test -run '^$' -bench Collectors -benchtime 1x -ingest.duration 30s -ingest.cluster-file DIR/cluster.json
```

### Stock traffic against e9dc277

The target of 1.5 times e9dc277 is **missed**: the write path is as efficient as that release, which has no links, rounds or wide matching. Single runs are up to 4% below it. The peak rate is 12 to 24% higher, because the last rounds follow the load.

| gRPC with gzip, round-robin | Ingest ID | Records/CPU-s | e9dc277 | Ratio in each run |
|---|---|--:|--:|---|
| Lean | yes | 182k (140k to 223k) | 167k (145k to 209k) | 0.97, 1.09, 1.06 |
| | no | 178k (140k to 215k) | 169k (144k to 213k) | 0.97, 1.05, 1.01 |
| Rich | yes | 81.7k (54.4k to 85.7k) | 81.7k (54.5k to 83.5k) | 1.00, 1.00, 1.03 |
| | no | 81.3k (50.8k to 83.4k) | 82.3k (52.2k to 82.9k) | 0.97, 0.99, 1.01 |
| Mostly logs | yes | 184k (102k to 231k) | 187k (101k to 224k) | 1.01, 1.03, 0.98 |
| | no | 181k (97.6k to 217k) | 188k (98.7k to 221k) | 0.99, 0.98, 0.96 |

Commit 4a3b0b0 and e9dc277 ran at the same time, each on four cores of a 32-vCPU AMD EPYC guest, with four more for its generator. The host was contended in seven of the nine rounds. All stored counts were exact. e9dc277 ran without erasures, since it keeps linked records. In this closed loop the ack p99 was 65 to 72 ms on the quiet host and up to 397 ms on the contended one, and always below that of e9dc277. [The journal](stock-traffic.md) has the cost of each stage.

```sh
taskset -c 0-3 tombline dev --dir data
# Add --omit-ingest-id, and --profile rich or --mix 19,81,10.
taskset -c 4-7 tombline-load services --cluster-file data/cluster.json --protocol grpc --gzip --concurrency 64 --duration 20s --erasure-rate 0.25
```

### Phones

Batches of 10 records with gzip, 1,024 in flight to any node, in requests a CPU-second. The target of 10,000 is **missed**.

| Connections | `99efb94` | `e9dc277` | Ratio |
|---|--:|--:|--:|
| Open, without TLS | **7,630** (7,230 to 7,700) | 4,850 (4,750 to 4,860) | 1.57 |
| A new one each, with a full TLS handshake | 1,310 (1,300 to 1,390) | 1,230 (1,210 to 1,240) | 1.07 |
| A new one each, with a session ticket | 1,420 (1,370 to 1,460) | 1,230 (1,220 to 1,250) | 1.15 |

The two ran alternately on an idle machine, `e9dc277` with `--skip-erasures`. All counts were exact. [The journal](../decisions/phone-requests.md) has the designs that were timed.

```sh
taskset -c 12-31 bin/tombline-load bench --cpus 0-3 --cpus 4-7 --cpus 8-11 --time-scale 0.67 --only phones,phones-new,phones-resume
```

### Overload

Batches of 500 with gzip, for 15 s; `da55314` and `e9dc277` ran alternately on an idle machine. The peak is that of 64 in flight. Twice that is then offered with 8,192 in flight, as is the flood of another token.

| Measurement | Unit | Tombline | `e9dc277` | Target | Result |
|---|---|---|---|---|---|
| Goodput, HTTP | % of peak | 103 (100 to 110) | 81 (71 to 84) | ≥ 90 | met |
| Goodput, gRPC | % of peak | 106 (99 to 106) | 61 (58 to 77) | ≥ 90 | met |
| Ack p50 of a token beside a flood; 5 alone | ms | 90 (85 to 94) | 2,550 (2,270 to 2,820) | | |
| Its p99; 18 to 33 alone | ms | 367 (332 to 413) | 12,400 (11,300 to 12,700) | | |
| Its failed attempts | | 0 | 917 (746 to 952) | | |

```sh
taskset -c 4-9 bin/tombline-load bench --cpus 0-3 --only overload-http,overload-grpc,fairness
```

### Idempotency records

A table of 100 million records with ingest IDs takes **39.3 bytes** a record on disk, where the target is 40. Looking up a new ID takes 17 µs, and a known one 170 µs. That is one run, on a machine with a load average above 60:

```sh
CGO_ENABLED=0 go test ./internal/stores/idempotency -run '^$' -bench Find -records 100000000
```

### Latency

Stock traffic at 70% of the sustained peak, with exact counts. The first two conditions ran side by side on one disk of an idle machine, for 100 s, at `af60695`. The others are from `d1504b2` on a contended machine.

| Condition | Records/s | Measurement | Result | Target |
|---|--:|---|--:|--:|
| Steady | 608k | Ack p99, ms | **173** (44 to 278) | 100 |
| | | Queryable p99, s | 2.3 (2.3 to 2.3) | 10 |
| | | Erasure completed p99, s | 14 (12 to 14) | 60 |
| 20 erasures a second | 608k | Ack p99, ms | **289** (59 to 389) | 100 |
| | | Erasure completed p99, s | 22 (17 to 32) | 60 |
| Storage paused 98% of the time | 387k (316k to 451k) | Ack p99, ms | **103** (72 to 567) | 100 |
| | | Queryable p99, s | 7.2 (6.7 to 8.9) | 10 |
| | | Queryable maximum, s | 7.4 (6.8 to 10.5) | 30 |
| A node is killed at peak | | Its partitions take writes after, s | 1.35 (1.15 to 1.51) | 3 |

**The ack target was met in one run of three**, with 44 and 59 ms. In the last 8 s of the other two, an fsync on the shared disk took up to 180 ms, and both clusters were late together. [The journal](ack-tail.md#priority-for-commits) has each run. Give the logs a disk of their own: an acknowledgement takes several times as long as one fsync.

### Queries

Searches and counts by service on 10 million recent records, in ms, at `e741303`. In parentheses are the median and the worst ratio to `e9dc277` in three alternating runs; above 1 is slower. The runs shared their machine with each other and at first with a load. The open window has a round every 0.5 s for up to 70 s. No rare service is asked for twice.

| Query | Not regrouped | Open window | Closed window |
|---|--:|--:|--:|
| Newest 100 spans of a busy service | 20 (0.21×; 0.34×) | 13 (0.34×; 0.37×) | 7.9 (0.28×; 0.30×) |
| Its errors | 7.8 (0.13×; 0.16×) | 13 (0.12×; 0.15×) | 14 (0.23×; 0.25×) |
| Its log records | 9.1 (0.40×; 0.78×) | 12 (0.61×; 0.72×) | 7.3 (0.35×; 0.53×) |
| Newest 100 spans of a rare service | 14 (0.80×; 0.85×) | 16 (**1.72×**; 1.81×) | 8.6 (**1.41×**; 1.59×) |
| Its errors | 2.6 (**1.09×**; 1.18×) | 4.5 (**2.41×**; 2.80×) | 2.5 (**1.10×**; 1.34×) |
| Its log records | 13 (**1.01×**; 1.12×) | 7.6 (**1.45×**; 1.55×) | 5.3 (**1.25×**; 1.35×) |
| Newest 100 lines of a Loki `service_name` | 13 (0.33×; 0.39×) | 13 (0.42×; 0.48×) | 12 (0.49×; 0.51×) |
| Count of spans by service | 45 (0.89×; 0.94×) | 44 (0.86×; 1.10×) | 41 (0.94×; 0.98×) |
| Count of log records by service | 22 (0.63×; 0.74×) | 25 (**1.03×**; 1.18×) | 23 (0.86×; 1.28×) |
| Count of one service by minute | 15 (0.25×; 0.26×) | 5.3 (0.13×; 0.13×) | 5.1 (0.13×; 0.13×) |

The target of no slower search is **missed for rare services**, most in an open window, where [each run has its own index and dictionaries](../decisions/last-hour-queries.md). The counts start within a second, so they also read the pages with a row in that second. With whole seconds, the count by minute costs the same in both.

50 million compacted records in the page cache, at `f49d5d0`:

| Query | Idle, ms | Under full ingest, p99 ms |
|---|--:|--:|
| Trace by ID | 2.6 (2.4 to 3.1) | 105 (69 to 110) |
| Spans of a rider | 2.8 | 92 (78 to 97) |
| Log records of a trace; of a rider | 2.0; 2.3 | |
| Newest 100 errors of a rare; of a busy service | 8.4; 14 | 67 (57 to 127) |
| Text search in log bodies | 255 (250 to 277) | |
| Count of all spans by service | 17 (16 to 19) | |
| The same from a fractional second | 115 (101 to 123) | |

A text search without a match and a count by another attribute [read every page](../../docs/reference/query.md#cost) of their range.

## Method and hardware

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
taskset -c 4-7 bin/tombline-load bench --cpus 0-3 --baseline E9DC277/tombline \
    --victoria-traces PATH --victoria-logs PATH
```

The machines are 32-vCPU AMD EPYC guests with ext4 on one virtual disk, and all traffic is on loopback. Up to five [scenarios](../../docs/internals/load-tools.md#bench) ran side by side, each on four vCPUs of its own.

- **CPU time** is that of all server processes, read once every record is regrouped and merged. A load runs for 45 s, or 15 s with phones, with 5% retries and an erasure every 4 s.
- **The sustained peak** is four cores times the records a CPU-second of a closed loop. A latency run then lasts 110 s, or 40 s with paused storage.
- **The peers** are VictoriaTraces `689467919` and VictoriaLogs `571a9bd48`, built with Go 1.27.3 without cgo, and run with `GOGC=200`. Each ingests its signal alone from the same seed for 20 s (spans after a warm-up), and is read 7 s later. The pair is their cost weighted by the mix. They get HTTP, because VictoriaLogs has no gRPC; Tombline gets gRPC, except from phones. VictoriaLogs uses one stream, its faster setting.
- **Each answer** of an idle query is checked against one computed from the generated batches. The table of recent records is `--only last-hour --records 25000000`.

[The journal](earlier-figures.md) has the figures of `e9dc277`, its queries beside the peers', and its comparison with the first working version, `f8a25a9`.

## Day 30

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
bin/tombline-load day30 --baseline E9DC277/tombline --rebuild-rate 35
```

A figure with a * is a **projection** to 8.8 × 10¹² rows on the 28 storage nodes of [sizing.md](../../docs/sizing.md), from stores 280,000 times smaller. [The command](../../docs/internals/load-tools.md#day30) measures unit costs on real processes, and a counting model extends them. *Late* is the scattered model with device and session IDs and 1% late links. Bold type marks a missed target.

This is one run of `b0c0580` on a 32-vCPU AMD EPYC guest with one virtual disk, at a load average of 12 to 32, its own included. The scenarios of the two programs ran at different times. **CPU times on this guest vary by a factor of 2.4.** The write path of e9dc277 reached 478k records/CPU-s here, and 197k at a load average of 100. At that slower speed, all CPU would be 87k to 110k records/CPU-s, the erasures would take 4 to 9 cores and the hottest rider 5 to 10 minutes, which all miss their targets.

| Day 30 | scattered | rides | late | e9dc277 scattered | e9dc277 rides | Target |
|---|--:|--:|--:|--:|--:|--:|
| All CPU on day 30, records/CPU-s* | 249k | 266k | 210k | 99.1k | 188k | ≥ 180k |
| 20,000 erasures a day, cores* | 2.82 | 1.63 | 3.6 | 23.8 | 9.02 | ≤ 3; late 6 |
| The same if no two files shared a sweep* | 4.99 | 2.26 | 6.63 | 23.8 | 9.02 |  |
| Erasure p99 at full load, s* | 6.77 | 7.99 | 4.7 | 24.5 | 9.76 | ≤ 60 |
| 20,000 erasures at once, min* | 25.2 | 18.2 | 33 | 586 | 213 | ≤ 60 |
| The hottest rider, min* | 2.92 | 2.48 | **6.1** | 1.37 | 2.51 | ≤ 5 |
| Cold reads of a trace* | 208 | 205 | 202 | 2.16M | 2.16M | ≤ 500 |
| Cold p99 of a trace, ms* | 16.8 | 9.28 | 14 | 479 | 527 | ≤ 300 |
| Cold reads of an absent trace* | 185 | 166 | 175 | 2.16M | 2.16M | ≤ 500 |
| Cold p99 of an absent trace, ms* | 14 | 9.73 | 13.4 | 481 | 529 | ≤ 300 |
| Cold reads of a rider's newest 100* | 379 | 248 | 479 | 2.16M | 2.16M | ≤ 500 |
| Cold p99 of a rider's newest 100, ms* | 29.2 | 14.3 | 42 | 483 | 540 | ≤ 300 |
| Cold reads of an absent rider* | 185 | 166 | 175 | 2.16M | 2.16M | ≤ 500 |
| Cold p99 of an absent rider, ms* | 14.2 | 8.32 | 13.4 | 483 | 528 | ≤ 300 |
| CPU over the baseline's, spans of a service, last hour | 0.0792 | 0.159 |  |  |  | ≤ 1 |
| CPU over the baseline's, errors of a service, last hour | 0.247 | 0.317 |  |  |  | ≤ 1 |
| CPU over the baseline's, count by service, last hour | 0.758 | **1.64** |  |  |  | ≤ 1 |
| CPU over the baseline's, spans of a service, older 15 minutes | 0.0808 | 0.274 |  |  |  | ≤ 5 |
| CPU over the baseline's, errors of a service, older 15 minutes | 0.574 | 0.561 |  |  |  | ≤ 5 |
| CPU over the baseline's, count by service, older 15 minutes | 0.444 | 0.455 |  |  |  | ≤ 5 |
| CPU over the baseline's, spans of a service, older hour | 0.166 | 0.162 |  |  |  | ≤ 3 |
| CPU over the baseline's, errors of a service, older hour | 0.382 | 0.38 |  |  |  | ≤ 3 |
| CPU over the baseline's, count by service, older hour | 0.402 | 0.593 |  |  |  | ≤ 3 |
| Slowest search or count, older 15 minutes, s* | 0.0449 | 0.0352 | 0.0367 | 2.06 | 0.119 | ≤ 3 |
| Slowest search or count, older hour, s* | 0.0558 | 0.0591 | 0.0538 | 1.94 | 0.212 | ≤ 3 |
| Rebuild of 25 TB, h* | **9.73** | **9.73** | **9.73** | 41.1 | 40.8 | ≤ 8 |
| Restart until an erasure completes, s* | 1.88 | 1.93 | 2.5 |  |  | ≤ 30 |
| Memory of a storage node, GiB a core* | 0.44 | 0.422 | 0.456 |  |  | ≤ 2 |

| Missed | Explanation |
|---|---|
| The hottest rider, late | Its scrub moves 370 GB a node, more than the assumed disk does in 5 minutes. |
| Count of the last hour | Each run of the open window has totals of its own for 4,000 services. The ratio is noisy: a run of `fa17ae8` gave 1.82 and 0.92. |
| Rebuild | The model has 24 receivers of 35 MB/s, used to 85%. On separate machines, 26 receivers took 917 MB/s together, which would be 7.6 h. |

The durations of erasures assume six free cores on each node, and disks that read and write 1 GB/s together in small random requests. Those of e9dc277 leave out its fixed limit of 64 MiB/s, and it removes only the records that name the rider, about an eighth. The searches run on one hour of 32 million rows with wrong clocks, in the page cache.

| Inputs | scattered | rides | late | e9dc277 scattered | e9dc277 rides |
|---|--:|--:|--:|--:|--:|
| Write path, records/CPU-s | 405k | 385k | 337k | 478k | 477k |
| Erasure p99 at full load, s | 6.25 | 7.44 | 4.12 | 1.66 | 1.82 |
| Scrub CPU for 10 rows of a file, ms | 3.88 | 5.01 | 3.34 | 2.32 | 2.43 |
| Scrub CPU for 1,000 rows of a file, ms | 11.4 | 11.5 | 12 | 17.6 | 16.2 |
| Of both, shared by a sweep, ms | 3.17 | 3.69 | 2.65 | 0 | 0 |
| Written for 1,000 rows of a file, KB | 961 | 1070 | 1050 | 936 | 951 |
| CPU for a discovered trace, µs | 132 | 118 | 154 | 0 | 0 |
| Probe CPU for a stored file, µs | 0.839 | 3.25 | 2.53 | 0 | 0 |
| Files of the largest store | 2880 | 2890 | 2890 | 16 | 16 |
| Its restart, s | 0.571 | 0.595 | 1.11 | 1.83 | 1.83 |
| Rebuild rate of a receiver, MB/s | 67.2 | 67.3 | 62.6 | 32.8 | 33.1 |
| Peak resident size of a node, MiB | 1240 | 1100 | 1380 | 788 | 802 |
| File copies of the mean rider* | 2160 | 596 | 3790 | 79k | 15.7k |
| Writes of erasures, MB/s a node* | 8.05 | 4.93 | 10.3 | 28.7 | 9.45 |
| 20,000 at once: 6 cores of each node, min* | 16.4 | 10.5 | 21.2 | 203 | 76.3 |
| 20,000 at once: a disk of 1 GB/s, min* | 25.2 | 18.2 | 33 | 383 | 137 |
| The hottest rider: 6 cores of each node, min* | 2.49 | 2.13 | 4.3 | 0.666 | 1.04 |
| The hottest rider: a disk of 1 GB/s, min* | 2.73 | 2.48 | 6.1 | 0.704 | 1.48 |
| Sweeps of the largest store's hottest rider on this disk, s | 3.99 | 3.7 | 6.92 | 3.66 | 4.58 |

A scrub is measured in a cold block of 32 million rows. The fit separates the cost of a file from that of its rows only roughly, and the erasure cores for scattered riders meet their target only if the files of a sweep share its fixed cost.

| Predicted / measured, for one erasure | scattered | rides | late | e9dc277 scattered | e9dc277 rides | Target |
|---|--:|--:|--:|--:|--:|--:|
| Dense store: rows of a request | 159k / 159k | 159k / 173k | 159k / 158k | 36.5k / 36.1k | 36.5k / 39.2k | ± 25% |
| Dense store: CPU, fitted to the other half, ms | 195 / 204 | 156 / 166 | 244 / 254 | 122 / 124 | 61.2 / 62.2 | ± 25% |
| Month: changed files | 1410 / 1410 | 112 / 119 | 1840 / 1990 |  |  | ± 25% |
| Month: rows | 707k / 712k | 708k / 718k | 709k / 703k |  |  | ± 25% |
| Month: link tombstones | 1640 / 1610 | 1700 / 2170 | 2050 / 2030 |  |  | ± 25% |
| Month: CPU, ms | **1470 / 2020** | 659 / 807 | 2110 / 2740 |  |  | ± 25% |
| Month: storage CPU of its hottest rider, ms | **20k / 12.1k** | **15.6k / 11.7k** | **27.6k / 19.7k** |  |  | ± 25% |

Four predictions are off by over 25%. The hottest rider's CPU time is overestimated by 33 to 65%. The month's scattered riders cost 37% more than predicted, and their projections include that factor. No larger store checks the projection of a burst.

## Matching

What spellings, wrappers and distinctive values add to a matcher of exact keys. Both builds ran side by side on a 32-vCPU AMD EPYC guest, each with three nodes on four cores; median and range of the ratios.

| `tombline-load services --erasure-rate 0.25` | Runs | CPU | Stored bytes |
|---|--:|--:|--:|
| `--rate 400000` | 6 | +5.0% (0.4 to 8.6), at the limit of 5% | +2.1% |
| `--rate 150000 --profile rich --rider-ids uuid` | 6 | +8.0% (5.4 to 11.1) | +5.9% |

## Incident queries

Median (worst) of five requests in ms, after one to warm up, over the whole store. Each store is a `tombline dev` cluster of three nodes on four vCPUs (`b4fc77b`), filled by `tombline-load services --records N` and compacted. The large one has 22.1 million spans, 5.2 million log records and 2.7 million points of 4,000 services. "A service" is the 101st busiest. Other jobs shared those vCPUs, at a load average of 45 on 32.

| Request | N = 100,000 | N = 30 million | CPU ms of the latter |
|---|--:|--:|--:|
| Spans by service and status | 25 (28) | 75 (93) | 92 |
| Percentiles of all spans | 14 (17) | 771 (919) | 2,868 |
| Percentiles by service | 93 (124) | 3,807 (3,845) | 13,496 |
| Percentiles of a service by name | 5 (10) | 65 (84) | 200 |
| Slowest 100 spans | 13 (20) | 413 (428) | 1,254 |
| Slowest 100 spans of a service | 6 (11) | 82 (94) | 292 |
| Value of a gauge by 10 s, all services | 11 (13) | 925 (972) | 3,482 |
| Keys of all spans | 20 (34) | 2,889 (2,942) | 10,688 |
| Keys of a service | 5 (6) | 77 (80) | 264 |
| Newest 300 spans, for the console's suggestions | 17 (22) | 33 (35) | 64 |
| Logs of a trace, oldest first | 3 (7) | 4 (5) | 6 |
| LogQL: Grafana's link with `label_format` | 6 (11) | 220 (252) | 840 |
| LogQL: Grafana's link with `logfmt` and `json` | 6 (9) | 260 (289) | 974 |
| LogQL: histogram of a service after `json` | 6 (7) | 151 (176) | 516 |
| LogQL: an absent `logfmt` or `json` field, all services | 15 (18) | 1,840 (2,104) | 7,152 |

The log bodies are short plain text, so JSON lines cost more. Percentiles and keys read every row of their selection: at 0.6 µs a span, percentiles by service of one minute at 3.1M records/s take about 90 CPU-s, so filter by service first.

With `allow_partial` and all six storage nodes of a nine-node `tombline dev` cluster stopped, in one run:

| Storage nodes | Count by service | Newest 100 spans |
|---|--:|--:|
| SIGSTOP, first query | 5.0 s | |
| SIGSTOP, 500,000 spans in the spill | 0.8 s | 1.5 s |
| The same beside 40 clients without `allow_partial` | 1.0 s | 1.6 s |
| SIGKILL, 100,000 spans in the spill | 0.02 s | 0.02 s |

## Compatible APIs

Median (worst) of three requests, with a 15-minute range and a 15-second step. The store is a `tombline dev` cluster of three nodes on four cores, filled by `tombline-load services --records 20000000` with 4,000 services. The selected service is the 101st busiest. These figures predate the index for the labels `service_name` and `job`.

| API | Request | ms |
|---|---|--:|
| Jaeger | Services | 20 (22) |
| Jaeger | Operations of a service | 110 (112) |
| Jaeger | 20 traces of a service | 54 (55) |
| Jaeger | The same with `error=true` | 13 (15) |
| Jaeger | Traces of a rider in a service | 4 (7) |
| Jaeger | Trace by ID | 2 (2) |
| Jaeger | Trace by ID, version 3 | 2 (2) |
| Jaeger | Dependencies | over the limit |
| Prometheus | A gauge of a service | 55 (55) |
| Prometheus | `sum(rate())` of a service | 37 (42) |
| Prometheus | `histogram_quantile` of a service | 34 (38) |
| Prometheus | `sum(rate())` of all services | 2,361 (2,469) |
| Prometheus | Metric names | 139 (140) |
| Prometheus | Label names | 471 (493) |
| Prometheus | Values of `job` | 385 (458) |
| Prometheus | Series of a service | 62 (63) |
| Prometheus | Metadata | 97 (104) |
| Loki | Up to 1,000 lines of a service | 68 (69) |
| Loki | Absent text, all services | 144 (147) |
| Loki | Lines of a rider | 10 (11) |
| Loki | Histogram of a service | 46 (46) |
| Loki | Histogram of all services | 408 (419) |
| Loki | Label names | 402 (424) |
| Loki | Values of `service_name` | 50 (53) |
| Loki | Streams of a service | 45 (45) |

## Spill, exports and tombstones at size

The tests are small by default, and their flags select the size. A memory cap of 1 GiB is represented by `GOMEMLIMIT` at 60% of it and the peak resident size, not by a cgroup.

### Spill

```sh
go test ./test -v -timeout 40m -run TestSpillSurvives -spill.megabytes 5000 -spill.padding 400
```

Both storage nodes are paused while each of three collectors spills 5.1 GB, or 12.1 million padded records. Six erasures land, and each collector is killed once during the spill and once during the replay. In one run of `f49d5d0` on six vCPUs, the slowest restart took 5.6 s, where the target is 10 s. The spill drained at 223 MB/s under 30% load, nine times the rate at which that load fills it.

A time limit ended that run during its final checks of counts, memory and erased bytes. A run of `2501e2c` with 1.6 GB passed them, with a peak resident size of 629 MiB and restarts of at most 2.7 s.

### Export

Spans as Parquet, until they are downloaded. The target is 20 s for 10 million.

| Export | Commit | Seconds |
|---|---|--:|
| 12.7 million of 40 million spans, with `tombline export --until` | `e741303` | 18.3 (16.9 to 20.0) |
| The same, alternately | `e9dc277` | 15.2 (15.1 to 16.4) |
| 11 million with an erasure of an exported rider every second, beside the spill test | `f49d5d0` | **26.6** |

The first is 14.4 s for 10 million. Its store is `tombline-load services --records 55000000` on three nodes that share four vCPUs. The last **missed** the target and was not repeated. [The journal](../decisions/export-speed.md) has the roofline.

### Tombstones

With 10 million tombstones, `d1504b2` ingests 172k records a CPU-second (129k to 187k), against 178k (125k to 187k) in a cluster without any that ran at the same time on the same cores. That costs 3%, where the target allows 5%. The tombstones and their ledger add 58 MB to the heap of a node. `TestTombstoneCheckMakesNoRPC` counts the calls between nodes by method.

### Floods

```sh
go test ./test -v -run TestIngestFloods -flood.duration 5s -flood.clients 60
go test ./test -v -run TestQueryFloods -flood.duration 3s -flood.clients 200
```

| Flood | Answers | Peak resident size |
|---|---|--:|
| Bodies beyond the size or record limit | 413 or 503, within 1.4 s | 370 MiB |
| Valid batches of 250,000 records | 200, or 503 with a median of 0.04 s | 650 MiB |
| Highly compressed bodies of 66 MB | 200, or 503 with a median under 0.01 s | 696 MiB |
| Incompressible bodies of 4 MB and of 66 MB | 200, or 503 with a median of 0.9 s | 761 MiB |
| Large groupings, long pages and large records | Mostly 503, with medians of 0.3 to 5.1 s | 674 MiB |

The ingest floods follow each other in one run, so each row includes those above it. Their rows give the worst of three runs on 14 cores that other work saturated.
