# Stock traffic from the socket to the log

## Problem

Stock exporters send gzip over gRPC to any node. On that traffic the wider matcher, links and rounds had taken the write path to 0.73 of e9dc277's efficiency, against a target of 1.5. This entry is about the path up to the builder of the first segment.

Unless it says otherwise, a figure is from three nodes under `tombline-load services --protocol grpc --gzip`, lean records, on a 32-vCPU AMD EPYC guest. Variants ran at the same time. *Loaded* means a load average of 35 to 90 from other work, and one run.

## Each change by itself

| Change | Measured | Gain |
|---|---|--:|
| [Inflate in one call](#inflating) (ed51f7a) | The stage, in a loop: lean 620 to 206 ns, rich 1,090 to 430. In a profile of a node: 564 and 709 ns to 274. | about 4% |
| [An HTTP/2 server for unary calls](#the-grpc-server) (2a119a6) | 103.9k to 110.5k records/CPU-s, loaded | 6% |
| [A standby log replica](#the-standby) (6cd939d) | 101.6k to 105.8k, loaded. 271 to 227 bytes a record between nodes, 31% fewer log fsyncs, 34% fewer Raft messages. | 4% |
| [Forward and log the gzip body](#encoding-nothing) (cad9706) | Lean 113.6k to 126.0k with an ingest ID and 122.8k without. Rich 51.3k to 55.4k and 53.6k. Loaded, as a prototype. | 4 to 11% |

**The target is missed.** With these changes and the work on rounds, the whole path is at [0.96 to 1.09 times e9dc277](figures-while-regrouping.md#stock-traffic-against-e9dc277) in a closed loop. At 250,000 lean records/s on a loaded machine it was at 1.13 and 1.06. Reaching 1.5 would take 3.2 µs a lean record on a quiet host instead of 4.5.

## Roofline and cost of each stage

`perf record -g` on three nodes on four cores, in a closed loop with ingest IDs, through the last pass. *Before* is dad3ae9, one run on a loaded machine, where unchanged stages such as the matcher took about as long. *After* is the range of the two quieter of three runs on a machine of its own, with the four changes and before the later work on rounds. The rooflines are those of [the earlier entry](../decisions/ingest-cpu.md), plus 150 ns for inflating, which is our own estimate.

| ns a lean record | Roofline | Before | After |
|---|--:|--:|--:|
| HTTP/2 with its sockets, and the ingest handler | 90 | 730 | 270 to 310 |
| Inflate | 150 | 710 | 220 to 230 |
| Payload digest | 40 | 40 | 40 |
| Count and parse | 140 | 320 | 320 to 340 |
| Encode and decode | 0 | 440 | 0 |
| Find subjects, probe tombstones, derive links | 75 | 340 | 320 to 380 |
| Claim, propose and call, and the idempotency table | 12 | 270 | 140 to 180 |
| Add to the builder | 60 | 210 | 170 to 180 |
| Raft loops, write and fsync | 120 | 590 | 250 to 310 |
| Peer connections, those of segments and rounds included | 200 | 880 | 620 to 700 |
| Scheduler, monitor thread, garbage collector, other | 0 | 930 | 600 to 680 |
| **Up to the builder** | **890** | **5,470** | **2,940 to 3,340** |
| Segments, rounds and merges | 455 | 2,730 | 2,150 to 2,490 |

Only the sums of the next table are measured; its rows follow from the sizes of a record.

| Bytes a record between three nodes | Before | After |
|---|--:|--:|
| Forwarding two batches in three, with points and retries | 35 | 42 |
| Log replication, with points | 99 | 61 |
| Segments, rounds and the rest, by subtraction | 137 | about 140 |
| **Measured sum** | **271** | **240 to 246** |

The work on records is now within 1.5 to 4 times its roofline, and is a third of this half. The rest is sockets, fsyncs and wake-ups: the nodes make about 15 context switches for each request, and each finds its caches cold. Three idle nodes use a tenth of a core.

## Inflating

The fastest Go library streams: it decodes into a window, copies out of it, and reads its input a byte at a time. With the whole body in memory the output is the window, and the input is read 56 bits at a time. The tables follow libdeflate's layout.

| ns a record | Lean | Rich |
|---|--:|--:|
| `klauspost/compress` | 456 to 637 | 1,046 to 1,283 |
| One call, in Go | 453 | 996 |
| One call, with the symbol loop in assembly | 206 | 430 |

I expected Go alone to gain half. It gains nothing, so other architectures keep their speed. The fuzzer compared 2.2 million streams with the standard library.

## The gRPC server

CPU for a request of 27 KB from grpc-go, 300 a second, with a handler that only waits for the next commit. Three runs at a load average above 120:

| Server | µs a request |
|---|---|
| `net/http` | 617, 501, 482 |
| grpc-go with a raw codec, 64 stream workers and static windows | 380, 335, 310 |
| `unaryhttp`, on the framer and HPACK of `golang.org/x/net` | 304, 271, 250 |

grpc-go would have given three quarters of the gain, but it [cannot bound the memory](../decisions/ingest-admission.md#grpc) of its messages.

A grpc-go client pings with the first response after each answered ping, to estimate a window that it never needs. Each ping woke the server once more, so answers are spaced by 200 ms.

The OpenTelemetry exporters for Go and Node.js, the Collector, grpcio 1.83 and OkHttp 3.13 work with it; so does grpc-java 1.41. h2spec passed 126 of 145 cases, and 134 once frames of idle and half-closed streams were errors. The others expect an error for an invalid request that the server ignores or serves: see [how a request can end](library-obligations.md#how-a-request-can-end).

## The standby

A commit needs two disks, and storage has the rows 2 to 3 s later. Only the idempotency records must reach the third log.

The leader holds the appends for one follower, which Raft sees as a slow link. It releases a batch without its rows once the committed `durable` offset covers it. So the standby can become leader only with a log that says where those rows are.

- Delaying whole entries would save messages and fsyncs but no bytes. It was not built.
- A reduced batch raises `durable` to its own offset. Raising it only at the cut would be wrong: after the loss of both other replicas and of storage, a recovery from half a reduced range would lack rows without declaring them lost.
- A commit now waits for one follower, not for the faster of two. The leader gives that follower 50 ms, plus the time that catching the standby up would take, and then swaps their roles. On a loaded machine such catch-ups cost 0 to 3 bytes a record.
- It is off below 256 KiB/s a partition, where it would save little and the third copy is cheap slack.

With the follower paused at 100,000 records/s, the slowest answer took 111 and 206 ms, against 102 and 132 without a standby, at a load average of 200.

The price: the loss of two log disks at once now loses the newest 3 s, which the third log usually had. Half of the simulation's seeds run with a standby.

## Encoding nothing

The idea was to encode once, on the receiving node, and to carry subjects along. But subjects were found only once already, and their digests would add 8 bytes or more to a record of 45. What could go was the encoding itself: the sender's gzip is as small.

| Bytes a record | Lean | Rich |
|---|--:|--:|
| Encoded rows | 45 | 99 |
| gzip at the default level, as stock exporters use it | 47 | 89 |
| gzip at the fastest level, as our generator uses it; from the traffic between nodes | 55 | 102 |

So with our generator the traffic between nodes rose from 227 to 245 bytes a record. I had estimated a gain of 4 to 7% from the stage times and nearly skipped the prototype.

A request can hold bytes that no row has, and so no matcher sees: unknown or overridden fields, a resource without records, a gzip comment. The log would keep those past an erasure. The parser therefore reports whether it has seen any, and the leader then encodes the rows as before. The fuzzer checks that report against the protobuf descriptors.

Without an ingest ID the receiving node must inflate the body to find its partition, and the leader inflates it again.

## Not kept

| Change | Records/CPU-s | Why not |
|---|---|---|
| Timer slack of 4 ms instead of 1 | +4.8, 5.5, 4.1% at 350,000 records/s. In a closed loop +5.8, 3.0, 0.5%, at 1 to 7% less throughput. 27% fewer context switches. | It also delays the hand-over between the goroutines of a query, and every sleep that paces a round. Raising it only under load needs `AllThreadsSyscall`, which stops the world until a stalled fsync returns. |
| Timer slack of 2 ms | +1.5, 1.4, 2.3% | The same |
| `GOMAXPROCS` of 1 or 2 instead of 4 | +12% and +2%, loaded | 1 doubles the p99. It bounds what removing every hand-over between goroutines could gain. |
| Commit delay of 50 ms | None, loaded, with 44% fewer fsyncs | 15 ms more for the median answer |
| Huge pages for the whole heap, collapsed each second | -10% and -6%, loaded | |

[Another entry](../decisions/messages-and-copies.md#timed-designs) times one storage copy of the first stage, and claiming the ID at its owner while the body goes to a local log. Neither was kept.

## Timer slack and latency

Side by side on an idle machine, four runs of 12 s with 20 lookups and 3 searches a second:

| | 1 ms | 4 ms |
|---|--:|--:|
| Records/CPU-s at 350,000 records/s | 166k to 175k | +10, 8, 5, 8% |
| Ack p50; p99, ms | 18; 33 to 35 | 20 to 21; 38 |
| Median trace lookup, ms | 3.2 to 3.3 | 4.7 to 5.2 |
| Median service search, ms | 5.2 to 7.1 | 8.5 to 10.4 |
| At 20,000 records/s: ack p50; trace lookup, ms | 4; 2.8 to 3.0 | 7; 5.4 to 5.7 |
| At peak: batches of 500, one run; phones, two runs | | +3%; +1%, +1% |

**It stays at 1 ms.** A short query would take 1.5 to 5 ms longer, and searches of the last hour may not get slower.

`c4ce835` also gives the larger slack to the monitor thread alone. In two runs, 4 ms gained 11 and 2%, and 10 ms gained 5 and 11%, while lookups took 0.1 to 0.7 ms longer. That is promising, but was not kept. It resets the slack of 48 threads that it starts in advance, and later ones can inherit the larger. A blocked system call also keeps its P for up to twice the slack, whose effect on cold reads and one-core nodes was not measured.

## Small first rounds cost a short load a tenth

Records/CPU-s fell from 0.96 to 1.09 times `e9dc277` at `4a3b0b0` to 0.84 to 0.99 at `9de10fd`. We suspected the pacing (`af60695`), the count index and the matcher too. The profiles showed none of them, and the metrics showed the cause. Each pair ran once, for 20 s with mostly logs, on the same eight cores:

| Pair | Records/CPU-s | Rounds |
|---|---|---|
| `4a3b0b0`; `dd7bbe7` | 208k; 179k | 1; 3 |
| `0f86df5`; the parent of `af60695` | 219k; 195k | 1; 3 |

Since `e1d1ae7`, each term began with an eighth of the size of a round, in an empty cluster too. The final compaction so took three rounds. Their runs needed a merge of 612 MB, which was busy for 6.4 s, and a copy of its result. A window with one round needs neither.

**`aa39491` removes that limit if the leader finds no due rows and no lagging source before its first round.** A leader that finds due rows starts small as before. Against its parent, in one run each, that gains 15% with mostly logs and 11% with the lean profile.

These are three runs of 20 s in a closed loop, side by side with four cores for each cluster, on a shared machine at a load of 40 to 95. All counts were exact.

| Thousand records/CPU-s | `aa39491` | `e9dc277` | Ratio |
|---|---|---|---|
| Lean | 188.4, 149.5, 178.9 | 187.5, 147.8, 175.5 | 1.00, 1.01, 1.02 |
| Rich | 84.6, 76.0, 76.1 | 85.4, 72.5, 75.1 | 0.99, 1.05, 1.01 |
| Mostly logs | 166.4, 181.5, 148.7 | 173.7, 188.9, 154.5 | 0.96, 0.96, 0.96 |

**The gain applies only to a load that fits one round.** Under sustained load every window has many rounds and is merged, so these ratios, like those of `4a3b0b0`, leave out a real cost. The 0.84 to 0.99 include it, and are probably closer to a long run. At 45 s with mostly logs, one run gave 0.94 for `4a3b0b0` with one round, and 0.83 for `dd7bbe7` with three.

**The effect on the ack tail is not settled.** For 100 s at 350,000 records/s and 20 erasures a second, the p99 was 614 ms with 3 failed attempts, against 374 ms with none for the parent. Both were late mostly in the last 10 to 17 s, on one disk. A second pair, with the cores swapped, gave 4.5 against 1.5 s, and a third at 550,000 gave 18.9 against 16.4 s; in these two, both clusters had hundreds or thousands of failed attempts. So `aa39491` was worse in all three pairs, on a machine with other load. It needs a run on an idle machine. 52ec000 therefore reverts the change: a sustained load pays for the merge either way.

The larger slack for the monitor thread was again not taken: new threads can inherit it, and cold reads and one-core nodes remain unmeasured.
