# Figures of 0.2.0, as the manual had them

These were in the manual until links, rounds, placement and the segment format changed. They have no erased senders, so the later figures are lower for more work. Unless a section says otherwise, a figure is from `9de10fd`, on three nodes that share four cores, with gRPC and gzip to any node. It is the median of three runs, with their range. Bold type marks a target of that time that was missed.

## Ingest

### Beside the peers, at peak and without erased senders

Tombline keeps two durable copies, and also handles retries and erasures. VictoriaTraces and VictoriaLogs keep one copy and acknowledge from memory.

| Traffic | Records/CPU-s | Victoria pair | Advantage | Bytes a record and copy | Victoria pair |
|---|--:|--:|--:|--:|--:|
| Lean | 178k (171k to 196k) | 43.4k (42.1k to 45.1k) | 4.1× | **40.1** | 113 |
| Rich | 80.3k (73.2k to 85.9k) | 24.4k (24.2k to 25.4k) | 3.3× | 97.7 | 203 |
| Mostly logs | 165k (156k to 179k) | 80.1k (77.4k to 84.1k) | 2.1× | 42.7 | 56.1 |
| Phone batches | 60.1k (57.8k to 66.3k) | 34.1k (30.8k to 40.1k) | 1.8× | 44.6 | 80.1 |

The lean target is 40 bytes. About 3.5 of them are link rows, which expire after 13 hours.

### Stock traffic against e9dc277

The target is 1.5 times the records a CPU-second of `e9dc277`, and never less than 1. **Both are missed.** That release has no links, rounds or wide matching, and ran without erasures.

| Traffic | With an ingest ID | Without |
|---|--:|--:|
| Lean | 0.94 (0.93 to 0.94) | 0.92 (0.90 to 0.99) |
| Rich | 0.96 (0.95 to 0.96) | 0.91 (0.89 to 0.96) |
| Mostly logs | 0.88 (0.87 to 0.88) | 0.87 (0.84 to 0.88) |
| Lean, at 300,000 records/s for 75 s | 0.94 (0.93 to 0.98) | 0.92 (0.91 to 0.98) |

The two ran at the same time on an otherwise idle machine, with exact counts. In the longer runs beside the peers, the ratios were 0.82, 0.83 and 0.77. The journal has [the cost of each stage](stock-traffic.md), and the designs with fewer [encodings](../decisions/encoding-once.md) and [copies](../decisions/messages-and-copies.md).

```sh
taskset -c 0-3 tombline dev --dir data
# Add --omit-ingest-id, and --profile rich or --mix 19,81,10.
taskset -c 4-7 tombline-load services --cluster-file data/cluster.json --protocol grpc --gzip --concurrency 64 --duration 20s --erasure-rate 0.25
```

### Phones

Batches of 10 records over HTTP, 1,024 in flight. The target is 10,000 requests a CPU-second.

| Connections | Requests/CPU-s |
|---|--:|
| Open, without TLS; 1.37 times `e9dc277` | **6,970** (6,700 to 7,680) |
| A new one each, with a full TLS handshake | 1,510 (1,470 to 1,560) |
| A new one each, with a session ticket | 1,630 (1,430 to 1,850) |

### Overload, tombstones and failover

The peak is that of 64 requests in flight. An overload or a flood has 8,192.

| Measurement | Result | Target |
|---|--:|--:|
| Goodput at twice the peak, HTTP | 91% (89 to 112) | 90% |
| The same, gRPC | 112% (102 to 117) | 90% |
| Ack p99 of a token beside another's flood, with no refusal; 25 ms alone | 332 ms (278 to 438) | |
| Records/CPU-s with 10 million tombstones, over those without | 1.02× | 0.95× |
| The heap that they add to a node | 63 MB | |
| A node is killed at peak: its partitions take writes after | 1.7 s (1.3 to 1.8) | 3 s |

### Latency

At 70% of the sustained peak, whose estimate varies between runs. The first two conditions ran twice, alone on their machine.

| Condition | Records/s | Ack p99, ms | Queryable p99, s | Erasure p99, s |
|---|--:|--:|--:|--:|
| Steady | 491k and 497k | 55 and 53 | 2.8 and 2.7 | 13 and 17 |
| 20 erasures a second | 451k and 632k | 81 and **7,150** | | 18 and 43 |
| Storage paused 98% of the time | 488k (378k to 506k) | 43 (40 to **313**) | 8.6 (8.2 to 8.9) | |
| Target | | 100 | 10 | 60 |

[The journal](ack-tail.md) has each run, and steady ones at 608k that missed the target. Give the logs a disk of their own: an acknowledgement takes several times as long as one fsync.

## Queries

50 million compacted records in the page cache:

| Query | Idle, ms | Under full ingest, p99 ms |
|---|--:|--:|
| Trace by ID | 1.8 (1.8 to 2.0) | 70 (63 to 86) |
| Spans of a rider | 2.5 (2.1 to 2.8) | 94 (85 to 101) |
| Newest 100 errors of a rare; of a busy service | 3.4; 7.4 | 44 (35 to 63) |
| Text search in log bodies | 205 (201 to 214) | 498 (492 to 587) |
| Count of all spans by service | 10 (10 to 11) | 78 (75 to 110) |

A text search without a match and a count by another attribute [read every page](../../docs/reference/query.md#cost) of their range. So do percentiles and keys: filter by service first.

10 million records of the last hour, in ms and as a multiple of the time of `e9dc277`. The target is 1×.

| Query | Not regrouped | Open window | Closed window |
|---|--:|--:|--:|
| Newest 100 errors of a rare service | 2.1 (0.90×) | 5.3 (**1.75×**) | 3.6 (**1.21×**) |
| Newest 100 errors of a busy service | 4.5 (0.11×) | 16 (0.24×) | 8.8 (0.15×) |
| Newest 100 spans of a rare service | 4.8 (0.64×) | 9.2 (**1.16×**) | 7.3 (**1.12×**) |
| Newest 100 spans of a busy service | 8.7 (0.23×) | 10 (0.19×) | 6.1 (0.15×) |
| Newest 100 log records of a rare service | 3.9 (0.93×) | 8 (0.98×) | 4.6 (**1.03×**) |
| Newest 100 log records of a busy service | 9.2 (0.41×) | 16 (0.47×) | 8.6 (0.32×) |
| Count of spans by service | 33 (0.85×) | 56 (0.94×) | 40 (0.81×) |
| Count of log records by service | 19 (0.90×) | 34 (**1.15×**) | 30 (**1.11×**) |
| Newest 100 lines of a service through Loki | 6.1 (0.23×) | 12 (0.38×) | 14 (0.43×) |
| Count of the spans of a service by minute | 4.4 (0.12×) | 4.8 (0.11×) | 4.7 (0.11×) |

The open window has a round every 0.5 s, and its shard count differs between loads, so [that column varies](../decisions/last-hour-queries.md) most.

### Export

10.9 million of those 50 million records take 16.3 s (16.0 to **20.1**) as Parquet, until they are downloaded. With an erasure of an exported rider every second, one run took **22.4 s**. The target is 20 s for 10 million.

## Day 30

```sh
bin/tombline-load day30 --baseline E9DC277/tombline --rebuild-rate 35
```

A figure with a * is a **projection** to 8.8 × 10¹² rows on the 28 storage nodes of [sizing.md](../../docs/sizing.md), from stores 280,000 times smaller. [The command](../../docs/internals/load-tools.md#day30) measures unit costs on real processes, and a counting model extends them. *Late* is the scattered model with device and session IDs and 1% late links.

This is one run of `52ec000` at a load average of 20 to 150. The CPU figures follow the speed of the host. In [two other runs](day-30-benchmark.md#three-runs), on a faster and a slower one, the first row was 210k to 266k and 74k to 100k.

| Day 30 | scattered | rides | late | e9dc277 scattered | e9dc277 rides | Target |
|---|--:|--:|--:|--:|--:|--:|
| All CPU on day 30, records/CPU-s* | **125k** | **144k** | **105k** | 26.7k | 65.3k | ≥ 180k |
| 20,000 erasures a day, cores* | **6.44** | **3.42** | **8.07** | 99.9 | 31.3 | ≤ 3; late 6 |
| The same if no two files shared a sweep* | 11.4 | 3.53 | 21.6 | 99.9 | 31.3 |  |
| Erasure p99 at full load, s* | 10.2 | 7.66 | 13.1 | 49.1 | 18.5 | ≤ 60 |
| 20,000 erasures at once, min* | 40.2 | 15.9 | 52 | 1170 | 414 | ≤ 60 |
| The hottest rider, min* | **5.7** | 3.42 | **12** | 2.77 | 4.51 | ≤ 5 |
| Cold reads of a trace* | 223 | 212 | 238 | 2.16M | 2.3M | ≤ 500 |
| Cold p99 of a trace, ms* | 25.2 | 58.2 | 77.1 | 1590 | 825 | ≤ 300 |
| Cold reads of an absent trace* | 185 | 185 | 184 | 2.16M | 2.3M | ≤ 500 |
| Cold p99 of an absent trace, ms* | 65.3 | 24.9 | 25 | 1610 | 833 | ≤ 300 |
| Cold reads of a rider's newest 100* | 423 | 251 | 462 | 2.16M | 2.3M | ≤ 500 |
| Cold p99 of a rider's newest 100, ms* | 51.1 | 23.5 | 118 | 1600 | 834 | ≤ 300 |
| Cold reads of an absent rider* | 186 | 186 | 188 | 2.16M | 2.3M | ≤ 500 |
| Cold p99 of an absent rider, ms* | 46.1 | 60.6 | 27 | 1610 | 867 | ≤ 300 |
| CPU over the baseline's, spans of a service, last hour | 0.0413 | 0.101 |  |  |  | ≤ 1 |
| CPU over the baseline's, errors of a service, last hour | 0.157 | 0.206 |  |  |  | ≤ 1 |
| CPU over the baseline's, count by service, last hour | 0.939 | **1.13** |  |  |  | ≤ 1 |
| CPU over the baseline's, spans of a service, older 15 minutes | 0.0975 | 0.322 |  |  |  | ≤ 5 |
| CPU over the baseline's, errors of a service, older 15 minutes | 0.463 | 0.637 |  |  |  | ≤ 5 |
| CPU over the baseline's, count by service, older 15 minutes | 0.402 | 0.623 |  |  |  | ≤ 5 |
| CPU over the baseline's, spans of a service, older hour | 0.171 | 0.193 |  |  |  | ≤ 3 |
| CPU over the baseline's, errors of a service, older hour | 0.429 | 0.282 |  |  |  | ≤ 3 |
| CPU over the baseline's, count by service, older hour | 0.518 | 0.918 |  |  |  | ≤ 3 |
| Slowest search or count, older 15 minutes, s* | 0.0949 | 0.0702 | 0.0896 | 4.15 | 0.206 | ≤ 3 |
| Slowest search or count, older hour, s* | 0.171 | 0.106 | 0.478 | 4.03 | 0.37 | ≤ 3 |
| Rebuild of 25 TB, h* | **9.73** | **9.73** | **9.73** | 42.8 | 42.6 | ≤ 8 |
| Restart until an erasure completes, s* | 3.36 | 3.71 | 3.23 |  |  | ≤ 30 |
| Memory of a storage node, GiB a core* | 0.462 | 0.418 | 0.45 |  |  | ≤ 2 |

- **The model** predicts the changed files, rows and link tombstones of a compressed month within 15%. It is off by over 25% for the CPU time of scattered and late riders. Their erasures cost 63 and 69% more than predicted, which the projections include, and their hottest rider 29 and 37% less. No larger store checks the projection of a burst.
- **The rebuild** assumes 24 receivers of 35 MB/s, used to 85%. [Separate machines](#losing-a-storage-node) were faster.
- **Durations** assume six free cores on each node, and disks that read and write 1 GB/s together in small random requests. Those of `e9dc277` leave out its fixed limit of 64 MiB/s, and it removes only the records that name the rider, about an eighth.
- **The searches** run on one hour of 32 million rows with wrong clocks, in the page cache.

## Scaling

Every node and generator has a virtual machine of its own, in three zones. The senders are stock: gRPC with TLS, tokens and gzip, round-robin over the collectors, with 5% retries. Each figure is one run at a fixed rate.

```sh
tombline-load services --url "$URLS" --grpc-address "$ADDRESSES" --protocol grpc --gzip --rate "$SHARE" --duration "$TIME" \
    --seed "$SEED" --first-stream "$INDEX" --probe-rate 0 --skip-usage --skip-counts --json   # on each generator
tombline-load services --url "$QUERY_URLS" --gzip --rate 5000 --riders 14500 --duration "$TIME" \
    --erasure-rate 0.2315 --lookup-rate 1 --search-rate 0.1 --skip-usage --skip-counts        # on one more
tombline-load verify --url "$QUERY_URLS" --duration "$TIME" --read-rate 1 --erasure-rate 0.1 --export-rate 0.02 --compatible-read-rate 0.02
```

### Losing a storage node

3.1M records/s for 570 s on 18 collectors and 28 storage nodes of four cores, with windows of 3 minutes, at `e09a7d3`. Three storage disks had 16 GiB and the others 8. Two storage nodes were destroyed, 79 s apart.

| Measurement | Result |
|---|---|
| Failed attempts | 0 of 4.1 million |
| Ack p50 / p99 / p99.9 | 30 / 56 / 85 ms; p99 51 ms while the first node was rebuilt |
| Queryable p99; erasure p50 / p99 | 2.9 s; 8.9 / 50 s, which includes the wait for the attestation |
| Lookups p99; slowest search or count | 160 ms; 776 ms |
| Highest spill | 512 MiB, under 4 s of ingest; at its usual level 15 to 21 s after each loss |
| Disks before the first loss | 43 to 51% full; the large ones 44 to 46% |
| A new node | Held 505 MiB 23 s after its start, and was 24% full after 147 s |
| Rebuild of 3.0 GiB, and of 8.1 GiB | 6 s and 12 s, from up to 12 partners to all other nodes |
| Rate of the second, without its first and last 2 s | 917 MB/s, which **projects** to 7.6 h for 25 TB. With them it is 728 MB/s, or 9.5 h. |
| CPU of the processes; of the machines | Collectors 13.3 and 29 cores, storage nodes 14.3 and 25 |
| Counts; `verify` | Exact for 1.95 billion records and points; no violation |

### How these machines differ from real ones

- They share their hosts. Processor speeds differ by up to a factor of 2 and vary between runs, and a host took up to 74% of a node's time.
- Network traffic passes through a tunnel that runs on the node's own cores, and costs about as much as the Tombline process. A network card would save much of that.
- With one core, segment builds, garbage collection and requests take turns. Such a node spreads each build and its transfer over about 2 s, which adds to the queryable and erasure times.
- Round trips take about 2 ms, also between zones, and an fsync takes under 1 ms.
- The disks hold minutes of data. [Day 30](#day-30) is a projection.

No cluster above 260 nodes has run under load with regrouping. [The journal](earlier-figures.md#scaling) has the runs of `e9dc277`: 8.1M records/s on 260 nodes with direct routing, and the controllers of 1,000 nodes under a light load.

## Single components

These figures are from earlier commits. [The journal](figures-while-regrouping.md) has their commands, and the times of incident queries, the compatible APIs and floods.

| Component | Result | Target |
|---|---|---|
| Idempotency records | 39.3 bytes each in a table of 100 million; 17 µs to look up a new ID | 40 bytes |
| Spill | A restart in 5.6 s with 5.1 GB a node; a peak resident size of 629 MiB with 1.6 GB | 10 s; 1 GiB |
| Floods of large bodies or queries | A peak resident size of 761 MiB | 1 GiB |
| Matching of spellings and values, over exact keys | Lean: +5.0% CPU (0.4 to 8.6), +2.1% bytes. Rich: +8.0%, +5.9%. | 5%; 15% |

### Rule changes

The backfill of a new alias in one store of 20 million lean rows (625 to 648 MB), in the page cache, on 2 cores of an AMD EPYC guest. Median and range of 3 runs:

```sh
go test ./internal/stores/store -run '^$' -bench Backfill -benchtime 1x -store.rows 20000000
```

| Rows with the alias | Work | Time | Growth of the store | Projected for 25 TB on 8 cores |
|---|---|--:|--:|--:|
| None | read | 2.0 s (1.8 to 2.1) | 0 | 11 hours |
| 1 in 10,000 | read and patch | 2.8 s (2.7 to 3.2) | 4.3% | 16 hours |
| 1 in 10 | rewrite | 24.7 s (22.9 to 24.8) | 4.2% | 5.5 days |

A rider lookup that starts with a backfill takes 1.1 to 1.5 s on this store. The projection is for two backfills at a time and a disk that reads 640 MB/s.

## Method

```sh
CGO_ENABLED=0 go build -o bin/ ./cmd/...
taskset -c 12-23 bin/tombline-load bench --cpus 0-3 --cpus 4-7 --cpus 8-11 --baseline E9DC277/tombline \
    --victoria-traces PATH --victoria-logs PATH
```

The machines are 32-vCPU AMD EPYC guests with ext4 on one virtual disk, and all traffic is on loopback. Three [scenarios](../../docs/internals/load-tools.md#bench) ran side by side, at a load average of about 25. CPU times on these guests vary by up to a factor of 2.4 with the load of the host, so trust the ratios more than the absolute figures.

- **CPU time** is that of all server processes, read once every record is regrouped and merged. A load runs for 45 s, or 15 s with phones, with 5% retries and an erasure every 4 s.
- **The sustained peak** is four cores times the records a CPU-second of a closed loop. A latency run then lasts 110 s, or 40 s with paused storage.
- **The peers** are VictoriaTraces `689467919` and VictoriaLogs `571a9bd48`, built with Go 1.27.3 without cgo, and run with `GOGC=200`. Each ingests its signal alone from the same seed for 20 s (spans after a warm-up), and is read 7 s later. The pair is their cost weighted by the mix. They get HTTP, because VictoriaLogs has no gRPC; Tombline gets gRPC, except from phones. VictoriaLogs uses one stream, its faster setting.
- **Each answer** of an idle query is checked against one computed from the generated batches. The table of recent records is `--only last-hour --records 25000000`.

[The journal](earlier-figures.md) has the figures of `e9dc277`, its queries beside the peers', and its comparison with the first working version, `f8a25a9`.

## Inputs of the sizing

| Resource | Rule | Source |
|---|---|---|
| Collector CPU | 43,000 records/s a core | 18 machines of four cores, 40% busy, their network tunnel included. One-core machines missed an acknowledgement p99 of 100 ms at 29,000. |
| Storage CPU, for ingest, rounds, merges and light queries | 65,000 records/s a core | 25 busy cores of four-core machines for 3.1M records/s, and as many idle: a round waits for its slowest node. One-core machines took 43,000, and fell behind at 57,000. |
| Storage CPU, for 20,000 erasures a day | 7 cores for riders who are scattered over the month, and 4 for riders who take rides | [A projection](#day-30) for a busy host, rounded up. With device and session IDs and late links, 9. It follows the rows of the erased riders, not the size of the store. |
| Storage I/O, for those erasures | 5 to 10 MB/s of small writes on each of 28 nodes | The same projection. They are random, so use SSDs: 20,000 erasures at once take up to an hour at 1 GB/s a node. |
| Storage disk | 79 bytes a record or point, both copies | 168 GB for 2,124 million |
| Spill | 135 bytes a record, three copies | 0.42 GB/s at 3.1M records/s with points |
| Idempotency records | 39 bytes a batch, three copies | [Measured](#single-components); about 23 without an ingest ID |
| Memory | 2 GiB a core | A full storage node [projects](#day-30) to 3.7 GiB. The rest is page cache. |
| Late links, CPU | 1 to 1.5 µs each on every node, and 2.5 µs on the controller leader | Nine local processes with 50,000 a second, which is 0.25% of 20M records/s |
| Link tombstones, on every node | 13 hours of them, each with 26 to 55 bytes of disk and 10 bytes of memory | They grow with the [late links](../../docs/reference/erasure.md#whole-traces) of the whole cluster: 360 million if 0.25% of 3.1M records/s make one. A filter gets a sixth of that memory. With half as much, about one check of a trace in two reads the disk or the page cache. |
| Controller | two cores or more | The leader of 185 nodes used about a third of its one core, and heartbeats timed out during a burst of 20,000 erasures. |
