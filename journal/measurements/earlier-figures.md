# Figures before regrouping

These were the published figures of `e9dc277`. Most were measured at `aba2d96`, with uncompressed HTTP as the default, against older builds of the peers. Each is the median of three runs with their range, on three nodes that share four cores. [performance.md](../../docs/performance.md) has the current ones.

## Targets

### Ingest

| Measurement | Unit | Tombline | Compared with | Advantage | Target | Result |
|---|---|---|---|---|---|---|
| Ingest, Torvik workload, round-robin | records/CPU-s | 253k (215k to 270k) | Victoria pair 39.5k (38k to 44.2k) | 6.41× | ≥ 5× | met |
| Ingest, Torvik workload, round-robin, peak | records/s | 949k (726k to 1.01M) |  |  |  |  |
| Stored size, one copy | B/record | 34.6 (34.6 to 34.7) | Victoria pair 102 (101 to 106) | 2.95× | ≤ 40 | met |
| Ingest, Torvik workload, against an earlier build | records/CPU-s | 253k (215k to 270k) | baseline 147k (139k to 152k) | 1.72× |  |  |
| Ingest, Torvik workload, direct routing | records/CPU-s | 280k (263k to 302k) | Victoria pair 39.5k (38k to 44.2k) | 7.1× | ≥ 5× | met |
| Ingest, spans alone | records/CPU-s | 285k (277k to 372k) | VictoriaTraces 34.5k (33.2k to 39.1k) | 8.26× | ≥ 2× | met |
| Ingest, log records alone | records/CPU-s | 244k (231k to 290k) | VictoriaLogs 101k (100k to 104k) | 2.42× | ≥ 2× | met |
| Ingest, metric points alone | records/CPU-s | 314k (308k to 328k) |  |  |  |  |
| Ingest, rich profile | records/CPU-s | 92.9k (92.8k to 104k) | Victoria pair 22.7k (21.7k to 23.4k) | 4.09× | ≥ 4× | met |
| Stored size, rich profile | B/record | 93.7 (93.7 to 93.7) | Victoria pair 188 (182 to 195) | 2.01× |  |  |
| Ingest, gRPC | records/CPU-s | 199k (188k to 212k) |  |  |  |  |
| Ingest, gzip | records/CPU-s | 187k (154k to 201k) |  |  |  |  |
| Ingest, gateway batches | records/CPU-s | 266k (264k to 275k) |  |  |  |  |
| Ingest, gateway batches, gzip | records/CPU-s | 229k (217k to 271k) |  |  |  |  |
| Ingest with 10M tombstones | records/CPU-s | 223k (217k to 231k) | without 232k (219k to 240k) | 0.962× | ≥ 0.95× | met |
| Added heap of a node with 10M tombstones and their ledger | MB | 56.8 |  |  | ≤ 64 | met |

The single rounds gave 5.4×, 6.7× and 6.1× with round-robin routing. The rich profile meets its target narrowly: its rounds gave 4.28×, **3.97×** and 4.58×. The tombstones cost 1%, 4% and 4% in the three rounds, and their probes are 1% of the profile. [The journal](../decisions/ingest-cpu.md#second-round) has the cost of each stage beside its roofline.

### Latency

At 70% of the peak that each scenario first measures, except the last three rows. No acknowledged record was lost in any run, and every erased rider was invisible as soon as the erasure was accepted.

| Measurement | Unit | Tombline | Target | Result |
|---|---|---|---|---|
| 70% of peak | thousand records/s | 637 (632 to 668) |  |  |
| Ack p99 | ms | 69.5 (57 to 76.7) | ≤ 100 | met |
| Ack p99.9 | ms | 131 (78.3 to 163) |  |  |
| Ack p99, seconds with compaction | ms | 69.5 (57 to 78.3) | ≤ 100 | met |
| Ack p99.9, seconds with compaction | ms | 134 (79.8 to 169) |  |  |
| Queryable p99 | s | 2.36 (2.14 to 2.41) | ≤ 10 | met |
| Queryable maximum | s | 2.47 (2.28 to 2.57) | ≤ 30 | met |
| Erasure completed p99 | s | 2.52 (2.12 to 2.54) | ≤ 30 | met |
| 70% of peak before 20 erasures/s | thousand records/s | 739 (687 to 805) |  |  |
| Ack p99, 20 erasures/s | ms | 191 (97.3 to 247) | ≤ 100 | **missed** |
| Ack p99.9, 20 erasures/s | ms | 272 (156 to 397) |  |  |
| Erasure completed p99, 20 erasures/s | s | 4.19 (2.82 to 5.42) | ≤ 30 | met |
| 70% of peak before storage lags | thousand records/s | 774 (744 to 790) |  |  |
| Ack p99, storage lagging | ms | 49.6 (49.6 to 58.1) | ≤ 100 | met |
| Ack p99.9, storage lagging | ms | 70.9 (68.1 to 84.7) |  |  |
| Queryable p99, storage lagging | s | 7.15 (6.35 to 7.89) | ≤ 10 | met |
| Queryable maximum, storage lagging | s | 7.99 (7 to 8.47) | ≤ 30 | met |
| Spill at the end, storage lagging | MB | 3150 (3020 to 3270) |  |  |
| Node killed at peak: its partitions take writes after | s | 1.56 (1.21 to 1.76) | ≤ 3 | met |
| Node killed at peak: ack p99 | ms | 58.1 (55.9 to 93.5) |  |  |
| Node killed at peak: ack p99.9 | ms | 1410 (1230 to 1720) |  |  |

An acknowledgement takes several times as long as one fsync. While other programs saturated the disk for 7 s of 26, [the p99 was 0.7 to 1.8 s](ack-tail.md#the-run-with-876-ms).

### Queries

50 million records: 40.5 million spans, which VictoriaTraces holds too, and 9.5 million log records, which VictoriaLogs holds too. The stores are idle and in the page cache.

| Measurement | Unit | Tombline | Compared with | Advantage | Target | Result |
|---|---|---|---|---|---|---|
| Stored size, 50M records of the queries | B/record | 34.7 |  |  | ≤ 40 | met |
| Trace by ID | ms | 1.72 (1.58 to 1.78) | VictoriaTraces 84.8 (82.8 to 92.6) | 49.2× | ≥ 5× | met |
| Spans of a rider | ms | 2.3 (2.29 to 2.32) | VictoriaTraces 380 (367 to 395) | 165× | ≥ 5× | met |
| Log records of a trace | ms | 1.13 (1.05 to 1.32) | VictoriaLogs 3.36 (2.94 to 3.98) | 2.97× | ≥ 5× | **missed** |
| Log records of a rider | ms | 1.43 (1.13 to 2.15) | VictoriaLogs 7.05 (4.84 to 8.81) | 4.94× | ≥ 5× | **missed** |
| Newest 100 errors of a rare service | ms | 4.16 (3.54 to 4.53) | VictoriaTraces 49.5 (48.6 to 52.8) | 11.9× | ≥ 1× | met |
| Newest 100 errors of a busy service | ms | 25.8 (25 to 26.7) | VictoriaTraces 194 (187 to 198) | 7.53× | ≥ 1× | met |
| Newest 100 spans of a rare service | ms | 8.39 (7.95 to 9.11) | VictoriaTraces 126 (118 to 134) | 15× | ≥ 1× | met |
| Newest 100 spans of a busy service | ms | 29.1 (26.6 to 30.2) | VictoriaTraces 113 (109 to 124) | 3.88× | ≥ 1× | met |
| Newest 100 log records of a rare service | ms | 7.23 (6.99 to 7.42) | VictoriaLogs 3.07 (3.05 to 3.33) | 0.424× | ≥ 1× | **missed** |
| Newest 100 log records of a busy service | ms | 19.5 (18.2 to 20.5) | VictoriaLogs 39.2 (37.3 to 43.2) | 2.01× | ≥ 1× | met |
| Text search in log bodies | ms | 190 (166 to 194) | VictoriaLogs 349 (343 to 354) | 1.83× |  |  |
| Count of all spans by service | ms | 19.9 (13.3 to 20.2) | VictoriaTraces 408 (367 to 410) | 20.5× | ≥ 1× | met |
| Count of all log records by service | ms | 13.8 (12.8 to 16.7) | VictoriaLogs 11.2 (11 to 12.4) | 0.811× | ≥ 1× | **missed** |
| Count of spans by service, time range without the late replays | ms | 45.4 (41.8 to 46.7) | VictoriaTraces 398 (387 to 406) | 8.77× | ≥ 1× | met |
| Count of log records by service, time range without the late replays | ms | 25.6 (24.5 to 27.6) | VictoriaLogs 27.1 (22.7 to 27.7) | 1.06× | ≥ 1× | met |
| Slowest service search of the warm-up | ms | 57.5 |  |  |  |  |

The same store during exports, and under full ingest with 20 lookups and 1.5 searches a second:

| Measurement | Unit | Tombline | Target | Result |
|---|---|---|---|---|
| Export of 10.9M spans as Parquet, downloaded | s | 16.6 (16.2 to 16.8) | ≤ 20 | met |
| Export of 10.9M spans as Parquet, downloaded during an erasure a second | s | 17.4 | ≤ 20 | met |
| Full ingest beside the queries | records/s | 883k (870k to 979k) |  |  |
| Under full ingest, p99: trace by ID | ms | 83 (62.9 to 83) | ≤ 1000 | met |
| Under full ingest, p99: rider | ms | 70.9 (65.5 to 79.8) | ≤ 1000 | met |
| Under full ingest, p99: errors of a service | ms | 121 (117 to 154) | ≤ 3000 | met |
| Under full ingest, p99: text search | ms | 495 (426 to 624) | ≤ 3000 | met |
| Under full ingest, p99: count by service | ms | 162 (123 to 165) | ≤ 3000 | met |

The tables are the second of two passes of the suite. In the first, a trace took 2.7 ms, the export 19.1 s (17.8 to 19.3), and the log records of a rider had an advantage of 2.65×. The two counts of log records had 1.09× and 0.93×, so each missed its target in one pass.

One storage node's share of 3.1 million records/s, on one idle core: four partitions with four and a half minutes of data, 46 million rows in 260 segments. The stores are reopened before each query.

```sh
go test ./internal/roles/query -run '^$' -bench StorageNode -cpu 1 -benchtime 4x
```

| Query | In the page cache, ms | From the disk, ms |
|---|--:|--:|
| Trace by ID | 7 (7 to 8) | 64 (58 to 173) |
| Spans of a rider | 10 (9 to 10) | 154 (145 to 243) |
| Newest errors of a busy service | 50 (46 to 56) | 192 (106 to 227) |
| Newest errors of a rare service | 61 (60 to 67) | 374 (292 to 507) |
| Text search | 84 (79 to 85) | 207 (177 to 258) |
| Text search without a match | 1,098 (1,096 to 1,185) | 2,360 (2,219 to 2,486) |
| Count of the last hour by service | 105 (97 to 108) | 754 (684 to 1,106) |
| The same from a fractional second of full load | 379 (355 to 417) | 1,789 (1,218 to 2,238) |
| Count by minute | 25 (24 to 29) | 145 (129 to 416) |
| Count by another resource attribute | 1,411 (1,331 to 1,492) | 5,127 (4,337 to 5,265) |

A text search without a match and a count by another attribute [read every page](../../docs/reference/query.md#cost) of their range. Projected to one hour at that rate, they take 15 to 19 s and **miss** the target of 3 s.

### The gaps

| Missed | Explanation |
|---|---|
| Phone batches | A request costs about 150 µs over all nodes, where the target allows 100. In [the profile](../decisions/phone-requests.md#what-is-left), the records themselves are 31%, the client socket 14%, the Go runtime 12% and peer connections 8%. |
| Ack under 20 erasures a second | That is 80 times Torvik's rate, and it saturates the four cores: a run at 740,000 records/s took 176,000 records a CPU-second, merges included. Scrubs were 12% of its profile, for about 190 changed segments a second. Three more runs had a p99 of 119, 131 and 1,110 ms; the last of these is not explained. |
| Log lookups, 2.7 to 4.9× | VictoriaLogs has only 9.5 million rows to search here. Tombline's time is mostly four round trips in a row: HTTP, the control leader and its quorum for the erasure ledger, and storage. A lookup in an empty cluster takes 0.6 to 1.2 ms, and scanning is 12 to 19% of the profile. |
| Log records of a rare service | Decoding one page for each record is 48% of the profile, and filtering the service's pages 17%. VictoriaLogs keeps a service's records together; Tombline keeps a rider's. |
| Counts of log records, 0.8 to 1.1× | The time follows the 4,000 groups, not the rows: building, sending and merging them was most of an earlier profile, and reading the count index under a fifth. A range that starts within a second also reads the pages with a row in that second. |

## Method and hardware

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
taskset -c 4-5 bin/tombline-load bench --cpus 0-3 --baseline BASELINE/tombline \
    --victoria-traces PATH --victoria-logs PATH
```

[The suite](../../docs/internals/load-tools.md#bench) was run in parts, which add up to about 80 minutes on one CPU list; the longest scenario takes about 20. The machine is a 32-vCPU AMD EPYC guest with 125 GiB of memory and ext4 on a virtual disk, and all traffic is on loopback.

| Figures | Commit | State of the machine |
|---|---|---|
| Ingest, latency | `aba2d96` | Up to three scenarios side by side, each on four vCPUs, with six more for their generators. Together with other jobs they wrote 150 to 830 MB/s to the one disk. |
| Queries, compatible APIs | `aba2d96` | Load average about 10 to 45, on other vCPUs and the same disk |

The other jobs share caches, memory bandwidth and the disk even where they have other vCPUs. Trust the ratios, whose two sides ran alternately, more than the absolute figures.

- **CPU time** is that of all server processes, read once no spill or compaction is pending, so every record has been merged. The loop is closed. The Torvik workload and the rich profile run for 45 s, the protocols and batch sizes for 10 s, and the others for 20 s. The clusters with and without tombstones run at the same time on the same cores. Each has 5% retries and an erasure every 4 s.
- **The peers** are VictoriaTraces `72182f2d` of September 2026, built against the modules VictoriaLogs v1.52.2 and VictoriaMetrics v1.151.0, and VictoriaLogs `7c0626e0` of July 2025, both with `GOGC=200`. Each keeps one copy, acknowledges from memory, and gets no retry and no erasure. Each ingests its signal alone from the same seed, for 20 s (spans after a warm-up), and is read 7 s later; the pair is their cost weighted 81 to 19. VictoriaLogs ingests into one stream, which was faster than one for each service (61k and 63k against 46k and 57k records/CPU-s). VictoriaTraces always has a stream for each service and span name, about 47,000 here, and maintains an index of trace IDs.
- **Queries** run on the same bytes in every store, and each answer is checked against one computed from the generated batches. A run is the median of 15 lookups with new IDs, 10 searches or 3 counts. The peers get the fastest of their LogsQL forms, for a trace also of the Jaeger API, and VictoriaLogs the faster of both stream settings. Under ingest, a search covers the whole store but for its oldest replays, and a run has about 120 lookups and 6 searches of each kind, so the p99 of a search is its maximum.

## Against the baseline

At a fixed rate, commit `aba2d96` ingests **1.89 times** the records a CPU-second of `f8a25a9`, 1.91 times with direct routing, and 1.94 times with the rich profile. Its ack p99 is less than half that of `f8a25a9`. Its median ack is 3 to 4 ms slower, and it stores up to 2% more bytes.

Each cell is the median (range) of three runs. All 18 runs passed the verification of the stored counts. The first run of `f8a25a9` was also the first on a fresh virtual machine, whose memory is slow on first use, so its latencies of several seconds should not be charged to it.

| Workload | Figure | `f8a25a9` | `aba2d96` |
|---|---|--:|--:|
| Lean, round-robin | Records/CPU-s | 124,713 (122,428 to 130,008) | **235,827 (222,362 to 236,712), 1.89×** |
|  | Ack p50, ms | 15 (13 to 15) | 18 |
|  | Ack p99, ms | 90 (74 to 3,575) | 35 (35 to 36) |
|  | Ack p99.9, ms | 156 (126 to 5,006) | 46 (46 to 56) |
|  | Queryable, slowest, s | 3.0 (2.7 to 7.5) | 2.4 (2.4 to 2.6) |
|  | Erasure, slowest, s | 10.5 (10.4 to 12.8) | 2.6 (2.6 to 2.9) |
|  | Bytes a record or point, both copies | 68.9 (68.9 to 69.0) | 70.1 (70.1 to 70.2) |
|  | Peak resident size of a node, MiB | 899 (866 to 1,701) | 667 (655 to 759) |
| Lean, direct | Records/CPU-s | 136,504 (132,367 to 144,680) | **261,235 (246,713 to 261,283), 1.91×** |
|  | Ack p50, ms | 13 (12 to 13) | 17 |
|  | Ack p99, ms | 74 (64 to 2,876) | 34 (33 to 35) |
|  | Ack p99.9, ms | 128 (107 to 4,189) | 46 (43 to 47) |
|  | Queryable, slowest, s | 2.7 (2.4 to 8.4) | 2.6 (2.5 to 2.7) |
|  | Erasure, slowest, s | 8.6 (6.7 to 13.2) | 2.8 (2.4 to 2.9) |
|  | Bytes a record or point, both copies | 68.8 (68.8 to 68.9) | 70.1 |
|  | Peak resident size of a node, MiB | 880 (784 to 1,639) | 709 (643 to 725) |
| Rich, round-robin | Records/CPU-s | 51,280 (50,239 to 54,095) | **99,373 (96,120 to 101,860), 1.94×** |
|  | Ack p50, ms | 14 (13 to 15) | 17 (17 to 18) |
|  | Ack p99, ms | 114 (110 to 6,606) | 35 (34 to 36) |
|  | Ack p99.9, ms | 195 (191 to 10,012) | 44 (43 to 55) |
|  | Queryable, slowest, s | 2.6 (2.5 to 10.4) | 2.6 (2.5 to 2.6) |
|  | Erasure, slowest, s | 8.2 (7.0 to 14.6) | 2.7 (2.4 to 2.8) |
|  | Bytes a record or point, both copies | 187.8 (187.5 to 188.6) | 189.8 (189.5 to 190.3) |
|  | Peak resident size of a node, MiB | 790 (688 to 2,404) | 500 (485 to 502) |

The two commits ran alternately, without a warm-up, on an otherwise idle 32-vCPU AMD EPYC guest. The three workloads ran at the same time, each with four cores for its three nodes and four for its generator. Both commits were loaded by the `tombline-load` of `aba2d96`. A lean run fills one largest segment in each partition, which is a whole cycle of compaction. CPU time includes the 10 to 25 s in which compaction settles after the load.

```sh
taskset -c 0-3 bin/tombline dev --dir DIR
taskset -c 4-7 bin/tombline-load services --cluster-file DIR/cluster.json --rate 400000 --duration 70s --erasure-rate 0.25
```

The direct workload adds `--routing direct`, and the rich one uses `--profile rich --rate 150000`.

With the lean round-robin workload alone on that machine, `bc54a3d` ingests 237,181 records a CPU-second (232,186 to 238,561) and `f8a25a9` 140,338 (126,219 to 141,970), a factor of **1.69**. Their ack p99 is 32 ms in each run, and 63 ms (61 to 1,685).

## Spill, exports and tombstones at size

All nodes and senders ran on 22 vCPUs of the EPYC guest, shared with other work at a load average of 50 to 120, so the times are upper bounds. Each figure is one run. The tests are small by default, and their flags select the size. A memory cap of 1 GiB is represented by `GOMEMLIMIT` at 60% of it and the peak resident size, not by a cgroup.

### Spill

```sh
go test ./test -v -timeout 40m -run TestSpillSurvives -spill.megabytes 10000 -spill.padding 400
```

Both storage nodes are paused while three collectors spill the rich profile. Six erasures land, and each collector is killed once during the spill and once during the replay. Counts are exact afterwards, and `inspect` finds no erased rider. `-spill.padding` adds random bytes to each span.

| Spill of each collector | Target | 1 GB | 5 GB, padded | 10 GB, padded |
|---|---|--:|--:|--:|
| Records | | 11.4 million | 12.5 million | 24.1 million |
| Slowest restart | 10 s | 1.8 s | 4.1 s | 4.5 s |
| Drain rate under 30% load, crashes included | | 104 MB/s | 155 MB/s | 195 MB/s |
| Over the fill rate at 30% load | 3× | 27× | 13× | 15× |
| Peak resident size of a collector | 1,024 MiB | 737 MiB | 682 MiB | 678 MiB |

The 1 GB run is from before the [limit](../../docs/reference/limits.md#ingest) on records that are in no segment yet.

### Export

```sh
go test ./test -v -timeout 40m -run TestExportUnder -export.rows 10000000 -export.duration 15m -export.erasure-interval 4s
```

| 10 million spans, 563 MB of Parquet | Result |
|---|---|
| Slowed, under 227 erasures of which 169 hit it | Ready after 15 min 6 s and downloaded 4 s later. The slowest erasure took 1.7 s. |
| Rows that DuckDB reads after one more erasure | 9,943,995, exactly the expected span and rider IDs |
| Full speed | Ready after 18.6 s, downloaded after 20.6 s |

This test ran at `aba2d96` on 4 vCPUs, client included, at a load average of 30.

The [target of 20 s](#queries) is met with little margin. A row takes 5.4 µs of CPU: rendering Parquet 42%, subjects and source files 23%, scanning and sending 17%, receiving 13%. With `tombline export` and other jobs on the same four vCPUs as the nodes, 10.1 million spans took 24.0 s (17.0 to 24.5). With an erasure of an exported rider every second they took 31.3 s (30.7 to 32.4) and 7 µs a row, because each erasure rewrites a part. [The journal](../decisions/export-speed.md) has the roofline.

### Tombstones

```sh
tombline-load services --cluster-file data/cluster.json --records 20000000
tombline-load phones --cluster-file data/cluster.json --tombstones 10000000 --phones 2000
```

Filing and completing 10 million erasures on that store, beside 20,000 records/s of ingest, took 112 s, and 197 s in another run with a peak of 694 MiB a node. The phones' 174,540 dropped records equalled their own count, and the other 384,000 were stored once. `TestTombstoneCheckMakesNoRPC` counts the calls between nodes by method.

On a 32-vCPU AMD EPYC guest that was busy with other work, at 10 million erasures:

| Figure | Value | Command |
|---|---|---|
| Heap of the tombstone set | 35 MB, peak 42 MB | `go test ./internal/stores/tombstone -run xxx -bench TenMillion -v` |
| Check of a subject that is not erased | 29 ns | the same |
| Check of an erased subject, not cached | 6 to 8 µs | the same |
| Opening the set from the page cache | 1.1 to 1.3 s | the same |
| Filing on three nodes, one batch of 10,000 at a time | 4 min 48 s; 7 min 13 s with keys and references | `go test ./internal/roles/erasure -run xxx -bench FileBatch -benchtime 1000x -timeout 30m` |

## Scaling

![Sustained ingest rate by cluster size](scaling.svg)

Every node and generator had a one-core machine of its own. A cluster had 3 controllers, 1 to 4 query nodes, collectors with one partition each, and storage nodes. The generators used TLS, tokens, gzip and the Go sender with [direct routing](../../docs/reference/client.md#direct-routing), which steers new batches away from slow leaders; stock OTLP clients do neither. Exports of 10 million spans ran back to back. Each column is one run at a fixed rate, not a peak.

```sh
tombline-load services --url "$URLS" --routing direct --gzip --rate 58679 --duration 620s --seed "$SEED" \
    --generators 1 --first-stream "$INDEX" --probe-rate 0 --skip-usage --skip-counts --json   # on 53 machines for 3.11M
tombline-load services --url "$QUERY_URLS" --routing direct --gzip --rate 5000 --riders 14500 --duration 620s \
    --erasure-rate 0.2315 --lookup-rate 1 --search-rate 0.1 --skip-usage --skip-counts        # on one more
tombline-load verify --url "$QUERY_URLS" --duration 620s --read-rate 1 --erasure-rate 0.1 --export-rate 0.02
```

| | 80 nodes | 100 nodes | 260 nodes, with failures¹ |
|---|--:|--:|--:|
| Commit | `721f711` | `c15c5f9` | `409b0a9` |
| Machines, generators included | 134 | 154 | 400 |
| Collectors + storage nodes | 56 + 20 | 72 + 23 | 192 + 61 |
| Duration | 610 s | 620 s | 600 s, after a ramp of 20 s |
| **Records/s** | **3.11M** | **3.11M** | **8.11M** |
| Records/s for each node | 38,900 | 31,100 | 31,200 |
| Failed attempts | 1 of 4.4M | 0 of 4.5M | 190 of 11.4M |
| Acknowledgement p50 / p99 / p99.9 | 30 / **126** / 664 ms | 26 / 57 / 545 ms | 25 / 60 / 405 ms |
| Queryable p99 / slowest | 5.1 / 5.2 s | 6.0 / 6.8 s | 5.0 / 5.1 s |
| Erasure p50 / p99 | 5.6 / 7.2 s | 5.8 / 9.3 s² | 6.7 / 20.8 s |
| Trace or rider lookup, p50 / p99 | 99 / 346 ms | 147 / **1,824** ms² | 97 / 397 ms |
| Errors of a service, p50 / slowest | 0.4 / 0.9 s | 0.7 / 1.9 s² | 0.4 / 0.9 s |
| Text search, p50 / slowest | 1.8 / **4.8** s | 1.3 / **4.7** s² | 1.0 / **4.3** s |
| Count by service, p50 / slowest | 1.4 / **5.2** s | 2.4 / **7.6** s² | 1.4 / **4.6** s |
| Export of 10M spans, downloaded | 91 to 109 s | 105 to 111 s | 102 to 114 s |
| Machine busy: collectors / storage nodes with merges | 65 / 64% | 51 / 63% | 50 / 52% |
| Controller leader: process / machine | 12 / 27% | 15 / 31% | 17 / 38% |
| Peer connections of a node, median / most | | 26 / 109 | 20 / 277³ |
| Peak resident size of a node | 565 MiB | 550 MiB | 492 MiB |
| Counts equal the generators' own | all signals | all signals | all signals |
| `verify` | no violation | no violation | no violation |

1. A minute apart, and for 15 s each: a collector lost power, a storage node was killed, the controller leader was killed, and a storage node was paused. Erasures wait for a failed node, which sets their p99. In the 30 s after each failure the acknowledgement p99 was at most 56 ms, and the p99.9 at most 156 ms.
2. In that commit a storage node could take up to 3 s longer to learn of an erasure, and queries waited for it.
3. On the query node that ran the exports. The controllers were not counted.

| Target | Result |
|---|---|
| 3.1M records/s on at most 100 nodes for 10 minutes | Met on 100 nodes, the smallest cluster that did. 80 nodes miss only the acknowledgement p99 of 100 ms; no size between was run with this pacing. |
| Lookups in 1 s and searches in 3 s under that load | Service searches meet it, and lookups do in the later commits. Text searches and counts **miss** it: they share each core with merges, and the query node with an export. |
| 20M records/s on 1,000 machines | **Not shown. The largest verified run has 400 machines.** The one run on 1,000 (752 nodes, `e285715`) ingested 20.0M records/s for 225 s with an acknowledgement p99 of 794 ms, but saturated its controller leader: reads failed, no erasure completed, and `verify` did not finish. That commit lacks most of the [bounds on the leader's load](../../docs/operations/cluster.md#large-clusters). With them, 1,000 nodes have run only under the light load below. |

Filing and completing 1 million erasures on 100 nodes that held 3.3 billion records took 39 s, and 18 CPU-seconds of the controller leader.

### The controllers at 1,000 nodes

Three controllers and two query nodes each had a one-core machine. 745 collectors and 250 storage nodes shared ten machines of eight cores, and took only 5,000 records/s. So this measures heartbeats, map distribution and the fan-out of erasures and queries, but not ingest, and the controllers' network tunnel had 15 peers instead of 1,000. Each figure is one run.

| Condition | Commit | Leader's machine busy | Result |
|---|---|--:|---|
| All nodes start at once | `409b0a9` | up to 100% | Every node is up and every partition has a leader after 42 s |
| 0.33 erasures and 2 lookups a second, 30 s | `409b0a9` | 20% | Slowest erasure 7.8 s, slowest lookup 132 ms |
| 20 erasures and 2 lookups a second, 30 s | `edc63bc` | 60% | Slowest erasure 8.3 s, slowest lookup 330 ms |
| 200 s with exports. The leader is killed, the next one paused, and a collector killed, each for 15 s. | `edc63bc` | 26 to 87%, by machine | Reads wait 1.5 s for each new leader. Slowest erasure 26 s. Exact counts; `verify` finds no violation. |
| 299 nodes are killed for 25 s | `409b0a9` | up to 47% | All are up 28 s after their start |

### Failures and stalled storage

One run of 16 minutes at 3.1M records/s on 100 nodes (`c15c5f9`), with 67 collectors and 28 storage nodes. The rate held in every phase. The stored counts equalled the acknowledged records, and `verify` found no violation.

| Event | Acknowledgement p99 | p99.9 | Recovery |
|---|--:|--:|---|
| None | 56 ms | 92 ms | |
| A collector loses power for 15 s | 63 ms | 145 ms | It was up within 2 s of its start, and erasures resumed within 3 s. Batches in flight to it waited for the sender's timeout of 10 s. |
| A storage node is killed for 15 s | 63 ms | 121 ms | Up within 2 s; erasures resumed within 3 s |
| The controller leader is killed for 15 s | 63 ms | 180 ms | Another led within 2 s |
| All storage disks are limited to 1 MiB/s for 9 minutes; the log replicas spill 216 GB together | 110 ms | 195 ms | |
| At 207 GB, four collectors lose power for 10 s | 183 ms | 1,252 ms | Each was up within 4 s of its start |
| The limit ends; worst minute of the replay | 262 ms | 367 ms | The spill was empty after 184 s, and the blocked erasures had completed by then |

**Queries failed with 503 for those 9 minutes**, because the limit also applied to reads, and an answer needs the records that storage holds. That commit had no [partial answers from the spill](incident-queries.md#reading-while-storage-cannot-be-read). Merges were still catching up when the load ended.

### Fleet-wide reconnect

43 generators sent phone batches of 10 replayed records in a closed loop to 100 nodes with 77 collectors (`78ea954`), without direct routing, for 25 s.

| Batches in flight | Requests/s | Acknowledgement p50 / p99 | Failed attempts |
|--:|--:|--:|--:|
| 2,752 | 24,900 | 72 ms / 733 ms | 102 |
| 44,032 | 17,500 to 39,700 in 5 s periods | 353 ms / 13.7 s | 146,752 |

Throughput did not collapse, and every batch was acknowledged, the last 17 s after the senders had stopped starting new ones.

### How these machines differ from real ones

- They are virtual machines with one core and 4 GiB of memory, on shared hosts. Processor speeds differ by up to a factor of 2 and vary between runs, and the hosts took up to 22% of a collector's time.
- Network traffic passes through a tunnel that runs on the node's own core. On a collector, 21 of the 51 busy percentage points were outside the Tombline process, and on the saturated controller 84 of 100. A network card would save much of that.
- With one core, segment builds, garbage collection and requests take turns. A node with one core therefore spreads each build and its transfer over about 2 s, which adds to the queryable and erasure times.
- Round trips take about 2 ms, there is one zone, and an fsync takes under 1 ms.
- The disks hold minutes of data. Nothing here measures a store of 30 days, or 10 million existing tombstones.
