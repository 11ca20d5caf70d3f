# The slowest acknowledgements

Two tails had no explanation: a p99 of 1.2 to 2.6 s while storage lagged, and [one run in three](baseline.md) with a p99 of 876 ms. All figures are from three collectors on four cores of a 32-vCPU AMD EPYC guest.

## While storage lags

We suspected CPU: both followers decoded, matched and built every segment again. That was half of it. The latencies of single seconds clustered at 1.1 s, which is `Retry-After`, and the runs had about 10,000 failed attempts.

Commit `0277e61` had limited the records of a node that are in no segment to 192 MiB. A follower waited 5 s before it built a range, so it always held about 7 s of log. With the leader's builder of up to 100 MB, the node crossed the limit. Its leader then answered 503 and its followers dropped log entries.

| Option | Result |
|---|---|
| Followers build after 5 s | The state up to `065a392`, and still the fallback |
| **Followers copy the leader's segment, without the delay once their spill is not empty; the limit is 256 MiB** | Kept. It costs 38 B a record of network traffic to each follower while storage lags. |
| Followers keep their log instead of a spill | Not built: the log cannot be scrubbed, and it is in memory |

600,000 records/s for 25 s, the storage nodes paused 98% of the time, three alternating runs. Three other clusters loaded the same disk. The later commit has the CPU gains of [the other entry](../decisions/ingest-cpu.md#second-round) too.

| Commit | Ack p50, ms | Ack p99, ms | Failed attempts | Records/CPU-s |
|---|---|---|---|---|
| `065a392` | 1,437; 948; 162 | 4,534; 4,107; 2,553 | 10,756; 11,447; 9,197 | 122k, 130k, 137k |
| `59d7ff0` | 25, 26, 26 | 89, 116, 89 | 0 | 197k, 214k, 213k |

The gain of the copy by itself is not settled. In one overloaded pair of runs it took 82k records/CPU-s to 91k. Against its parent at only 200,000 records/s, at the same time on the same cores, it gave +13%, -3% and 0%, and neither side refused a batch; we did not check how far storage lagged at that rate.

A wrong turn: our first script still showed 12 s after the fix. It also sent batches to the paused storage nodes, because every node accepts OTLP. The overloaded pair has that flaw on both sides.

## A refusal for a short overload

The same limit made a tail without any lag. In a closed loop of the rich profile the build shares its cores with the requests and ends a little late. `065a392` had 382 to 470 refusals in 25 s and a p99 of 1.1 s; `59d7ff0` had 0 to 13. A batch now waits up to 0.5 s for the build, and followers drop entries only 32 MiB above the leader's limit. In one pair of 15 s runs, that took the refusals from 7 to 0 and the slowest answer from 1,150 to 186 ms.

## The run with 876 ms

Three independent clusters were late together, and one had 64 failed attempts. It has not recurred by itself, so we tried to provoke it, with a process beside the clusters that timed a 4 KiB write and fsync.

| Suspect | Test | Result |
|---|---|---|
| Merge bursts | `perf trace` of calls over 15 ms in 38 s of the rich profile at 170,000 records/s | Not seen: the slowest fsync took 36 ms. A draft starts writeback every 4 MiB. |
| Direct I/O, no preallocation | CPU of 160 KiB with fsync: appended, after `fallocate`, over zeroes, each also with `O_DSYNC` | No difference: 447 to 598 µs for all six |
| Deleting log files | The same trace | A small part. This filesystem discards inside `unlink`, which took 5 ms for 20 MB and up to 30 ms. The log's writer did that itself, on all replicas at once. It now continues to append; the gain was not measured by itself. |
| Memory that the host has not backed yet | The first run on a fresh machine | A p99 of 190 to 600 ms in its first 5 s, with no slow fsync. Touching fresh memory took about 4 s a GB. A later first run, of `baseline`, had 2.9 to 6.6 s and failed attempts in all three clusters. |
| A saturated disk | Six `dd` writers for 7 s of a 26 s run, beside the same three workloads | **The same picture**: all three clusters late together, with up to 1,044 failed attempts |

Under `dd` the slowest probe of a second took 60 to 400 ms. The p99 of the nine clusters of three runs was 0.7 to 3.8 s on `065a392` and 0.7 to 1.8 s on `4767d91`, so the changes above do not remove this tail. An answer takes several times the probe: a commit is a write and then an fsync, and a batch first waits for the commit before it. Only a disk of their own protects the logs. Fresh memory gives the same symptoms, but the original run was the sixth on its machine. That it met a slow disk remains an inference.

## With rounds and links

A closed loop of 20 s ends before its first round, so its rate overstates the peak. The latency scenarios now take 70% of four cores times the records a CPU-second, with gRPC and gzip, for 110 s.

| Run | Records/s | Ack p99, ms: steady; 20 erasures a second; storage paused |
|---|--:|--:|
| `409dd39` with that change, once, four clusters on the machine | 326k to 344k | 56; 142; 38 |
| `d1504b2`, five clusters, one of them exporting | 316k to 568k | 101, 131, 4,910; 421, 23,900; 72, 103, 567 |

The third run with erasures met the time limit of the measurement. The host's speed varied by a factor of 1.6 between the peaks of the second row, so some of its loads were probably above 70%. It was not repeated on a quiet machine.

With 20 erasures a second at 300,000 records/s, the nodes took 3.8 cores. Scrubs were 27% of that profile (planning 15%, `fdatasync` 10%), and the load's own checks of each erasure 7%. A scrub wrote 11 KB for each removed row, redo log included.

| Tried, by changing constants | Result |
|---|---|
| `maxSweepPause` 10 s instead of 2 | No effect: 224 against 228 CPU-s. `sweepPauseFactor` sets the pause. |
| Also a factor of 20 instead of 3 | Half as many scrubs of a file, but 3% fewer bytes and 2% less CPU, on an overloaded machine. Erasure p99 43 s instead of 30. The cost is in the rows, not the files. |
| One planning slot and two concurrent patches | Erasure p99 89 s instead of 36. The host withheld so much CPU that every variant was overloaded, so the acks tell nothing. |

None was kept.

## Priority for commits

Two clusters of `e745839` on an idle machine, at 636,000 records/s for 100 s, had a p99 of 382 ms, and of 5,209 ms with 20 erasures a second. **Wrong guess:** that the earlier misses came from the neighbors.

| Cause | Evidence |
|---|---|
| Rounds | Ingest took 1.9 cores, at a p99 near 45 ms. From the first round on the nodes took 3.9, and single seconds had 80 to 600 ms. A round needs about 0.9 cores on average, but was paced to a third of the time. |
| Sweeps | Before any round, at a mean of 2.7 cores and fsyncs under 32 ms, single seconds had up to 320 ms. All nodes sweep at once, each on three cores. In a local run, scrubs were 26% of the profile, and an execution trace of 10 s had 69 s of run queue delay on the request path. |
| Overload | Both together needed more than four cores, and the requests gave way. 3,978 attempts failed, and the slowest answer took 15.8 s. |

The last row is the likely cause of the 23.9 s above, which needs no stall. A queue of 0.5 s refuses batches with a `Retry-After` of 2 to 6 s, a batch can be refused repeatedly, and an open loop counts from its scheduled time. With a saturated disk we saw up to 30 s, again with thousands of failed attempts.

### Designs

`c4ce835` has all of them behind environment variables. Each figure is one run.

| Design | Steady, 540,000/s: worst second in each of the first two 6 s of rounds, ms | 20 erasures a second, 600,000/s: p99, ms |
|---|--:|--:|
| A: rounds, merges and patch planning on threads with nice 10 | 90, 94 | |
| B: rounds spread over two thirds of the time; one patch planned at once | 55, 71 | 123 |
| C: one patch planned at once; a third of a core for all three for 200 ms after a commit above 45 ms | 78, 78 | |
| A and B | 51, 62 | |
| **B and C** | 59, 74 | **71** |

In the last column both also applied two patches at once instead of 16; that was not timed by itself. Running five clusters side by side was a mistake. They saturated the disk, with fsyncs of 500 ms, after 72 s, and with erasures after about 20 s. Every design then had a p99 of 4 to 16 s, so the first column is all that those runs tell.

A was dropped. A thread that the kernel starves still holds its P and its locks, and an unprivileged process cannot raise its priority again when an erasure is overdue. Beside other programs it had a p99 of 10 s against 319 ms, in one run on different cores. The sleeps of C end at a deadline instead.

### Result

`af60695` is B and C, with those deadlines. Rounds that are behind keep the old pacing. Both conditions ran side by side at 608,000 records/s for 100 s, with exact counts:

| Run | Steady: p99; worst second before 92 s | 20 erasures a second | Slowest fsync probe after 92 s | Failed attempts |
|---|--:|--:|--:|--:|
| 1 | 44; 78 | 59; 101 | 30 ms | 0 |
| 2 | 278; 103 | 389; 121 | 181 ms | 1 |
| 3 | 173; 97 | 289; 202 | 121 ms | 436 |

In runs 2 and 3 the disk slowed for both clusters at once, while CPU time was free. We did not establish whether a limit of the virtual disk or the nodes' own writes and deletions caused that. One cluster alone is [below](#one-cluster-alone); runs of many minutes remain to be measured on an idle machine. A run of 300 s at 400,000 records/s on a shared one had a p99 of 215 ms: up to 651 in single seconds while the test suite ran, and at most 101 after the first two minutes.

Scrubs wrote 1.46 GB on a node that built and received 2.57 GB, so fewer bytes for each removed row would be the next step. The price of B is smaller rounds on nodes that also ingest, since a round is sized to last 12 s: that run committed 17 in four minutes, where the interval gives 8. Its cost in CPU was not measured.

### One cluster alone

Commit `9de10fd` on an idle machine, one cluster at a time, with the default 110 s of load. Each run first measures its own sustained peak. Once a second, a separate process timed a 4 KiB append with `fdatasync` on the same disk.

```sh
taskset -c 8-23 bin/tombline-load bench --repeats 1 --cpus 0-3 --only latency   # or scrub: 20 erasures a second
```

| Run | Scenario | Offered records/s | Ack p99; p99.9, ms | Queryable p99; maximum, s | Erasure p99, s | Slowest probe, ms | vCPU wait for the host, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | `latency` | 491k | 54.8; 224 | 2.82; 3.27 | 12.8 | 4.2 | 0.2 |
| 2 | `scrub` | 632k | **7,150**; 11,700 | | 42.5 | 14.6 | 5.9 |
| 3 | `latency` | 497k | 52.7; 72.3 | 2.71; 3.01 | 16.7 | 15.5 | 8.9 |
| 4 | `scrub` | 451k | 81.4; 116 | | 17.8 | 8.1 | 22.4 |
| 5 | `latency` | 490k | canceled | | | 6.9 | 16.2 |

Six runs were planned. Each took 162 to 176 s, so the time limit of the measurement canceled the fifth before it reported, and the sixth did not start. `scrub` does not report the queryable delay.

The steady load met the target of 100 ms twice, but at a rate about a fifth below the 608,000 records/s above, so it does not show that the shared disk caused those misses. With erasures, one run of two missed. The probe saw no slow disk in run 2. That run's peak estimate, from a closed loop of 12 s, was 27 to 40% above the other four, although the procedure is the same. CPU overload is the likely cause, but we recorded neither a profile nor failed attempts. **Wrong guess:** that B and C had removed the tail of several seconds. At nearly the same rate, `e745839` had 5,209 ms. Whether the difference from `af60695` is its 4% lower rate, its shorter load, the host or a regression is not established.
