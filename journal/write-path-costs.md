# What the write path costs, kernel included

## Problem

With rounds and the merge counted, stock traffic was below e9dc277 in records a CPU-second. The target is 1.5 times, and never below 1. **Both are still missed.** The changes here gained 9% in one run at part load, and nothing measurable at peak.

## Method

A 32-vCPU Zen 5 guest at a load of 30 to 75 from other work. Two or three clusters of three nodes and their generators shared six cores at the same time, with `GOMAXPROCS=4`. Differences under 2% are noise. **Nothing ran on an idle machine or on a fleet, and most figures are one run.**

```sh
tombline-load services --cluster-file data/cluster.json --protocol grpc --gzip --concurrency 64 --erasure-rate 0.25 --settle-time 1s --duration 45s
# Also --rate, --profile rich and --mix 19,81,10. e9dc277 gets --erasure-rate 0.
```

## Result

Records a CPU-second over those of e9dc277, with `7554404` in brackets. The newer builds also have that day's other changes, among them larger rounds. All counts were exact, and every run includes a merge.

| Load | Lean | Rich | Mostly logs |
|---|---|---|---|
| Closed loop for 45 s, two clusters (`79a04eb`) | 0.89 | 0.88 | 0.86 |
| The same, three clusters | 0.88 (0.89) | 0.84 (0.84) | 0.79 (0.84) |
| 150,000 records/s, or 65,000 rich ones, for 90 s (`dd7a0d3`) | 0.97 (0.95) | 0.93 (0.91) | 0.99 (0.94) |
| 170,000, or 80,000, for 35 s with rounds of 12 s (`79a04eb`) | | 0.90 (0.92) | 0.96 (0.96) |

In two more closed loops with mostly logs, `7554404` with only the changes of this entry gained -0.3 and +1.5%, and the whole tree -2.9 and +0.3%. Its nodes grow to 1.2 to 1.3 GB instead of 0.7 to 0.9.

The run that the table omits showed 1.02, but it had merged nothing. Check `tombline_store_written_bytes_total{operation="merge"}` before trusting a short run. That run stored 42.7 bytes a lean row, and runs of 4.5 million rows stored 41.2 to 41.5 before the packed exceptions below. Runs of 10 to 40 million store 38.2 to 39.6.

## Roofline and cost of each stage

`perf record -g -C` of the first lean pair, at about 500,000 records/s each. The rooflines are the estimates of [two](stock-traffic.md#roofline-and-cost-of-each-stage) [earlier](passes-after-the-log.md#roofline-and-result) entries. The sums of bytes are measured; forwarding and the log are from the first of those entries, and the copies are the rest.

| ns a lean record | Roofline | e9dc277 | Now | Network bytes now |
|---|--:|--:|--:|--:|
| HTTP/2 with its sockets, and the handler | 90 | 524 | 264 | |
| Inflate | 150 | 746 | 269 | |
| Payload digest | 40 | 46 | 41 | |
| Count and parse | 140 | 272 | 284 | |
| Encode and decode entries | 0 | 446 | 1 | |
| Find subjects, probe tombstones, derive links | 75 | 171 | 337 | |
| Claim, propose and call | 12 | 204 | 136 | 42 |
| Raft loops | 20 | 127 | 116 | 61 |
| Write and fsync the logs | 100 | 220 | 172 | |
| Add to the builder | 60 | 119 | 149 | |
| Build the cut segment | 140 | 592 | 572 | |
| Traces, the join and the link run | 50 | | 246 | 10 |
| Decode pages, encode slices | 110 | | 481 | 28 |
| Decode slices | 60 | | 252 | |
| Build the run | 140 | | 559 | |
| Merge | 150 | 485 | 463 | |
| Read, write, verify and remove copies | 240 | 102 | 212 | 142 |
| Peer connections | 200 | 545 | 649 | |
| Scheduler and monitor thread | 0 | 187 | 206 | |
| Garbage collector, scrubs, reports, other | 0 | 153 | 182 | |
| **Sum** | **1,780** | **4,940** | **5,590** | **283**, against 213 |

Rounds add 1,540 ns and their copies 210, and the wider matcher 170. The rest of the front half has saved 1,300. **Even free rounds would give only 1.29 times e9dc277.**

The kernel is 1,095 ns of the sum. **Wrong guess:** that seven short-lived files were much of it. Their buffered writes take 137 ns, reads 80 and unlinking 23; creating and renaming take under 20 each. So recycling and hard links were not built. Page faults take 157 against 78, because a node grows to 1.2 to 1.5 GB against 0.7. Encryption takes 210; this kernel has no TLS offload.

At 150,000 records/s a record takes 8,500 ns. Two thirds of the increase are in HTTP, calls, Raft, logs, peer connections and the scheduler, whose costs are for each wake-up. Sampling by process with `perf record -p` overstates those: it doubled the monitor thread.

## Each change

| Change | Gain by itself |
|---|---|
| Socket calls that bypass the scheduler, and so do not wake its monitor (`312f96f`) | -1.6, +4.3 and +1.6% at part load, with 5 to 9% fewer context switches |
| That, no yield without a waiting goroutine or before a large frame, and cheaper integer decoding | 3.2% together |
| [A longer commit delay for small batches](#the-commit-delay) (`89bea8d`) | 5.7% at 150,000 records/s, and 1.6% at 250,000 with 20 erasures a second |
| Bit-packed exceptions in integer columns (`00cad97`) | 37.37 to 36.95 bytes a lean row of a block in `BenchmarkPipeline`, and 0.2 to 0.3 in a cluster, at the same CPU time |
| Four histograms in the choice of a width, the symbols of a slice marked by block, trace IDs read eight pages at a time (`01f67bb`) | 1.5% together, which is within the noise |
| Response headers without HPACK tables; one pass over the remaining fields of a record (`9d28db2`) | Not timed alone. The profile bounds each by 0.7%. |
| [Huge pages](#huge-pages) (`ab63ef3`) | 4 to 8% of the user time once the kernel has merged them; nothing in a short run |

### The commit delay

A fixed 50 ms gained 6%, but would halve the rate of a sender with few requests in flight, and add 25 ms where the p99 has no room. So a batch waits beyond 25 ms only while it is under 192 KiB, gains a proposal every 15 ms, and no commit of the node was slow for 2 s. A configured delay is never extended.

At 150,000 records/s that removed 31% of the commits, and took the p50 from 17 to 26 ms and the p99 from 35 to 56. At 250,000 with 20 erasures a second, they went from 21 to 26 and from 56 to 63.

### Huge pages

Earlier entries found no gain. User and system time apart show why: huge pages took 4 to 8% off the user time in each of six pairs, but the first touch of one costs about 4 ns a byte on this guest, probably because its host takes free pages back. That is paid once for each byte of heap.

`812d861` asks for them from the start. Runs of 30 to 100 s were between 1% faster and 6% slower, and the p99 rose in all, once from 114 to 313 ms. The kept version asks each minute for the heap that exists, and `khugepaged` merges it, by default at 1.6 MB/s. **That steady state was not run**; its gain is inferred from the prototype. A kernel whose mode is `always` already had it.

## Log batches as the first stage

`BenchmarkLogStage` of `bcff5a5` keeps the gzip bodies with the subjects of their rows, and lets the source inflate, parse and split them. It has no I/O and is the best case: no index, and no pass for the trace IDs of the join. Each stage has its least time of four runs, which differed by up to a factor of 3.

| ns a row | Lean | Rich | 90% logs |
|---|--:|--:|--:|
| Add, build the cut segment, split it | 895 | 1,939 | 957 |
| Split log batches | 740 | 1,549 | 798 |
| Inflate and parse, which each search or count of the first stage would do | 328 | 735 | 310 |
| Bytes: cut segment; gzip at the default level, without subjects | 38; 45 | 103; 86 | 41; 38 |

**It gains 3%, not the estimated 550 ns,** and one count of the last minute in each two rounds would take that back. It was not built into a cluster. A first stage in the order of its shards was not built either: the owner of a row is known only after the join.

## Not kept

| Attempt | Result |
|---|---|
| Rounds that yield each 10 ms instead of 1 | -1.3 and +2.2% |
| Huge pages for the program text | +0.9% |
| `GOGC` of 40 and 33 | -0.5 and -0.4%, with 12 and 16% less memory |
| `GOAMD64=v3` | 1.5% of the passes, within the noise |
| Prefetching into the L2 cache only, 32 rows at a time | -2.7% |
| Branch-free tracking of dictionary gaps, and a fast path for known symbols (`00cad97`, `01f67bb`) | 44 ns against 41, and 228 against 224. The cache misses only moved. |

[A later entry](write-path-floor.md) times a larger timer slack for the monitor thread, recycled files and a first stage in the order of its shards.

## The runs of e8d4fbd

[performance.md](../docs/performance.md#method) has the commands. Runs are in their order, and all counts were exact.

### Dedicated machine

The versions alternated, with ingest IDs. No attempt failed, and every run merged: 0.2 to 2.9 GB. The first pair waited 22 s a run for the host's CPUs, the others under 3 s.

| Traffic | Version | Records/CPU-s; requests for phones | 1,000 records/s | Ack p99, ms | Settled after, s |
|---|---|---|---|---|---|
| Lean | e9dc277 | 197,182; 218,942; 216,595 | 774, 768, 731 | 83, 94, 142 | 17, 16, 16 |
| | e8d4fbd | 196,235; 200,639; 198,545 | 1000, 997, 954 | 67, 68, 75 | 47, 47, 44 |
| Rich | e9dc277 | 87,285; 101,797; 101,292 | 383, 427, 409 | 187, 150, 326 | 21, 17, 20 |
| | e8d4fbd | 85,637; 90,313; 87,982 | 594, 626, 594 | 116, 95, 119 | 57, 62, 57 |
| Mostly logs | e9dc277 | 193,537; 215,018; 214,800 | 744, 768, 728 | 92, 95, 131 | 16, 17, 17 |
| | e8d4fbd | 189,613; 195,472; 189,990 | 989, 982, 929 | 65, 68, 75 | 49, 48, 48 |
| Phones | e9dc277 | 4,164; 4,239; 4,231 | 144, 140, 132 | 163, 160, 272 | 16, 16, 16 |
| | e8d4fbd | 7,527; 7,792; 7,793 | 190, 190, 184 | 86, 86, 107 | 28, 28, 26 |

The higher rates are not sustained: the rounds fall behind and finish after the load.

**The runs of e8d4fbd without ingest IDs were lost.** A trial of 4 s had settled in 7 s, so I set a timeout that was too short. e9dc277 reached 217k, 225k and 221k lean, 97k, 108k and 106k rich, 215k, 225k and 221k with mostly logs, and 4,355, 4,408 and 4,501 phone requests.

### Shared machine

| Traffic | 1,000 records/CPU-s | e9dc277 | Victoria pair | Bytes a record | Victoria pair |
|---|---|---|---|---|---|
| Lean | 129, 139 | 188, 175 | 31.4, 32.5 | 39.3, 40.1 | 118, 117 |
| Rich | 62.9 | 75.8 | 18.6 | 93.0 | 209 |
| Mostly logs | 120, 130, 154 | 173, 173, 184 | 56.5, 65.0, 72.1 | 40.1, 42.2, 41.5 | 56.9, 56.1, 56.5 |

The load average was 11 to 79. The first run of each took about 280 s instead of 105, and ended soon after the free disk space rose from 6 to 8 GB to over 30. Neither that nor the lower ratios on this machine were examined.

My base ports were in the range of the test harness, and the other repeats and scenarios failed to bind them. These ran afterwards, three at a time. A test suite used the disk from the last 35 s of the two latency runs on. `spill` and `phones` did not run.

| Measurement | e8d4fbd | 9de10fd, at another time |
|---|---|---|
| Steady: ack p99 and p99.9, ms; queryable and erasure p99, s | 89.9 and 139; 3.05 and 22.5 at 383k | p99 55, 53; 2.8 and 13 to 17 at 490k |
| 20 erasures a second: ack p99 and p99.9, ms; erasure p99, s | **150** and 233; 54.3 at 374k | p99 81, **7,150**; 18, 43 at 451k, 632k |
| Goodput over HTTP, % | 99.9, 103, 99.6 of 713k, 843k, 901k | 91 |
| Over gRPC | 98.4, 95.8, 103 of 737k, 866k, 876k | 112 |
| Phone requests/CPU-s, full handshake; resumed | 872 and 995; 906 and 1290 | 1,510; 1,630 |
| Idle trace; rider; errors of a rare service, ms | 2.94; 2.61; 5.34 | 1.8; 2.5; 3.4 |
| Export; with erasures, s | **23.6; 28.8** | 16.3; **22.4** |

The two versions did not alternate, so these runs cannot tell a regression from the load of the host, which cost lean ingest a third.
