# CPU between the socket and the log

## Problem

The [baseline](../measurements/baseline.md) spends 7.4 µs a record, three times the first estimate. Building and merging segments were about half of that and have their own entry. This one is about the rest.

Unless it says otherwise, each figure is from three nodes on four cores of an idle 32-vCPU AMD EPYC guest, at 400,000 records/s of the lean workload, round-robin, with an erasure every 4 s. Variants ran at the same time on disjoint cores, so each is compared with the default of its own run.

## Roofline and measured cost

The measured column is the median of five CPU profiles of 20 s, divided by the 8.8 million records and points in them. It is from before the builder was rewritten.

| Stage | Roofline, ns a record | From | Measured |
|---|---|---|---|
| Parse | 140 | an allocation-free wire walk | 320 |
| Find subjects | 60 | 80 bytes of text at 2 GB/s, and half a digest | 340 |
| Encode the entry | 100 | 100 bytes through minlz at 1 GB/s | 280 |
| Forward two batches in three: compress and decompress | 140 | 150 bytes at 1 and 2.5 GB/s | 250 |
| Peer connections: TLS and system calls | 130 | 170 bytes, encrypted and copied at each end | 620 |
| Write and fsync three logs | 150 | 900 fsyncs a second at 0.07 ms | 300 |
| Raft loops | 20 | | 160 |
| Scheduler | 0 | | 280 |
| Garbage collector | 0 | | 100 |
| Idempotency lookup | 2 | 1 µs a batch | 80 |

The rooflines for subjects, connections, fsyncs and Raft are our own rough arithmetic. No stage stands out: each takes two to five times its bound. The first guess was that one of them hid a defect. It was wrong. The same lookup that takes a few microseconds in a loop takes 35 µs in a node, because a core runs three processes and a dozen stages in turn, and each finds its caches cold. What helps is doing more work for each wake-up, and touching less fresh memory: in a kernel profile, clearing new pages was 6% of all time.

## Changes, each by itself

| Change | Records/CPU-s against the default, three runs | Kept |
|---|---|---|
| Direct I/O for the log | +3.3%, +1.3%, +3.8% | Yes |
| Commit delay of 25 ms instead of 10 | +1.9%, +8.7%, +3.0%; p50 up by 9 to 13 ms, p99 within 6% | Yes |
| Forward the parsed batch in the encoding of the log | +3.1%, +2.9%, +0.6%; on the rich profile +5.3%, +3.9%, +4.1% | Yes |
| Direct routing, which is the client's choice | +9.2%, +11.4%, +9.6% | Offered |
| `GOMAXPROCS=2` for three processes on four cores | +2.8%, +6.8%, +4.7% | No: it is an effect of the test layout |
| Profile-guided optimization | +0.9%, +2.8%, 0.0% | No: within the noise, and it doubles the build time |
| `GOGC=300` | -4.7%, +6.0%, -1.2%, with 2.4 to 3.3 times the memory | No |

The first comparison of the commit delay, with the two versions one after the other, showed nothing: 111k, 141k, 138k against 136k, 151k, 130k. The change was reverted. The drift between runs was larger than the gain, and only runs side by side showed it. The first run on a fresh machine is always the slowest, by up to 25%, and can miss the rate altogether; we think that the host must still back the guest's memory.

One write and fsync of 160 KiB cost 425 to 671 µs of CPU buffered, and 227 to 485 µs direct. Adding `fallocate` or `O_DSYNC` was within the noise of that test.

A forwarded body was first compressed with S2 (180 + 68 ns a record, 57 bytes). The fastest level of minlz took 142 + 63 ns, which is 0.5% of the whole path and not worth a change. Parsing at the receiver gains more: the leader then decodes 45 bytes in about 150 ns, and logs them as they are unless it drops a record. Its cost is that a batch which the leader refuses has already been parsed, and that an undecodable body under a used ID gets 400 from a forwarding node and 409 from the leader.

## Second round

Go's profiler sees neither the runtime's monitor thread nor what the kernel does. `perf record -g` showed 41% of the time in the kernel: 6.5% of all for the monitor thread, and 10% for fresh pages.

Each row compares a commit with its parent. The two clusters ran at the same time on the same six cores of a busy machine, at 300,000 records/s for 20 s (250,000 for the timer slack and `GOMAXPROCS`). That cancels the drift which hid such gains before.

| Change | Records/CPU-s | Kept |
|---|---|---|
| [Teddy prefilter](subject-matcher.md#teddy-replaces-the-grams) (`d71f6ef`) | +4.5%, +0.6%, +2.8% | Yes |
| Varints and IDs without branches; the usual resource and scope groups walked once and not copied (`240135f`) | +1.9%, +2.0%, +1.4% | Yes |
| Rows go to the builder when they are proposed, in pooled chunks (`4a4255e`) | +4.0%, +2.8%, +1.9% | Yes |
| Timer slack of 1 ms, so that the monitor thread stops polling every 20 µs | +8.1%; on an idle machine at 400,000 records/s +18.7%, +15.6%, +13.3% | Yes |
| Timer slack of 250 µs | +0.5% | No |
| `GOMAXPROCS=1` instead of 4, before the slack | +18%, and four times the p99 | No |
| `GOMAXPROCS=2`, after the slack, rich profile in a closed loop, on disjoint cores | +3.1%, +3.6%, +4.1%, at 5 to 9% less throughput | No |
| Profile-guided optimization, again | +0.4%, -0.1%, +0.5% | No |
| MinLZ's level "super fast" for entries | Encoding about 15% faster, entries 3.5 to 5% larger | No: each byte is sent and written five times |
| Blocks of 64 KiB for entries, so that MinLZ's table is smaller | No faster, rich entries 9% larger | No |

The builder's arenas had been larger than its pool kept, so they regrew for each segment. And `Add` ran after the commit, when the parsed rows had left the cache. A batch has no offset before its commit, so the builder now stores the number of the proposal. If leadership ends before one of them is applied, the leader discards the builder and decodes its log, as a follower would.

The profile of `cf7ef45`, in a closed loop and through the last merge. Times are shares of the measured CPU time: 3.8 µs a lean record, 10.7 µs a rich one, and 246 µs a phone request. A record carries a tenth of a metric point.

| Stage | Roofline, lean, ns | Lean, ns | Rich, ns | Phone request, µs |
|---|--:|--:|--:|--:|
| HTTP with its sockets, and the handler | 90 | 280 | 540 | 73 |
| Payload digest | 40 | 40 | 170 | 1 |
| Parse | 140 | 280 | 570 | 6 |
| Find subjects | 60 | 170 | 610 | 4 |
| Probe tombstones | 15 | 30 | 40 | 1 |
| Encode the entry | 100 | 290 | 940 | 6 |
| Decode two entries in three | 25 | 130 | 340 | 2 |
| Idempotency table | 2 | 80 | 110 | 27 |
| Claim, propose and call | 10 | 140 | 300 | 24 |
| Peer connections | 130 | 490 | 1,500 | 26 |
| Raft loops | 20 | 90 | 190 | 12 |
| Write and fsync three logs | 150 | 180 | 480 | 10 |
| Add to the builder | 60 | 100 | 190 | 3 |
| Build | 140 | 610 | 2,330 | 7 |
| Three copies, scrubs and other store tasks | 165 | 150 | 670 | 4 |
| Merge | 150 | 490 | 1,170 | 6 |
| Scheduler, monitor thread, garbage collector | 0 | 290 | 550 | 35 |
| **Sum** | **1,300** | **3,840** | **10,700** | **247** |

With gRPC and gzip together, inflating is 14% and HTTP/2 6% of 6.1 µs a record. Inflating runs in the fastest Go library, and nothing was changed for either.

A phone request has no large item but HTTP, which alone takes three quarters of the target's 100 µs. Reaching it would take an HTTP server of our own and requests that share a call, a log entry and a table write. We did not attempt that.

## One log for each partition, or one for each node

A node with three log replicas fsyncs three files. Commit `4f16331` lets them share one file set. It cannot be read back and does not make a compaction wait for the other partitions, so it shows the most that the design could gain.

| Design | Records/CPU-s | Ack p50 ms | Log fsyncs on one node |
|---|---|---|---|
| One log a partition | 150,678; 175,804; 194,485 | 21, 19, 18 | 3,648; 3,714; 3,728 |
| One log a node | 156,875; 174,527; 189,409 | 21, 19, 18 | 3,686; 3,666; 3,664 |
| One log a node, waiting 10 ms for other partitions | 153,903; 180,827; 193,563 | 30, 27, 27 | 1,759; 1,923; 2,138 |

Without waiting, nothing is shared: an fsync takes under a millisecond, and the partitions commit at different moments. Waiting halves the fsyncs, gains 2.1%, 2.9% and -0.5%, and adds 9 ms to every answer. A shared log would also let one partition without a quorum keep the erased records of all others on disk. We kept one log a partition. The answer may differ with dozens of busy partitions on a node, which the default placement does not produce.

## Phone batches

On a busy machine a request of 10 records cost 530 µs over all nodes. In the profile, `net/http` outside our handler took 20%, peer connections 13%, the log 9%, the idempotency table 7%, and the records themselves about 17%. The target of 100 µs would need all of these to shrink at once: one `net/http` request alone costs about 45 µs.

## Idempotency lookups with 100 million records

`go test ./internal/idempotency -run '^$' -bench Find -records 100000000` stores the first 95% in key order and the rest in random order, then looks IDs up while compaction may still be running. One run each, at a load average of about 70:

| Read | New ID | Known ID |
|---|---|---|
| With the Bloom filters of the last level | 413 µs | 1,158 µs |
| Without them (kept) | 130 µs | 284 µs |

Using every filter had made the erasure ledger faster at 10 million keys, so we did the same here. That was wrong at this size: 125 MB of filters do not fit the 64 MB cache, and a miss reads and checks the whole filter of a file, where an index block and a data block are 4 KiB each. What remains is about 5% of a batch of 500 records, but it would be a quarter of a phone's request.

## Copies of an entry in Raft messages

Each message to a follower held its own copy of the entries, also while it waited for a slow peer. Under a flood of incompressible 66 MB bodies a node peaked at 661, 842 and 911 MiB, and once at 1,031. Messages now alias the entries and the transport gathers the parts: 664, 668 and 696 MiB. Its effect on CPU was not measured by itself.

## Against the peers

Three runs of the suite, each of three alternating rounds, on a machine that other jobs shared. The last is the one in the docs.

| Commit | Round-robin | Direct routing | Log records alone | Victoria pair |
|---|---|---|---|---|
| `a65615f` | 136k, 4.5× | 181k, 6.0× | 162k, 2.6× | 30.1k |
| `1e37cdd` | 149k, 4.2× | 179k, 5.0× | 170k, 1.9× | 35.6k |
| `aba2d96` | 253k, 6.4× | 280k, 7.1× | 244k, 2.4× | 39.5k |

The last run has a newer VictoriaTraces, `72182f2d`, because two module versions that `0297391d` pins were not available. The two builds could not be compared on one machine. The newer one took 34.5k spans a CPU-second, against 31.1k in the second run. The targets were set from a pair at 50k (29k on the rich profile) with few streams; 253k and 93k are 5.1 and 3.2 times those.

## The cost of 10 million tombstones

Consecutive runs had given +3%, -10% and -17%. Two clusters at the same time on the same cores gave -5.6%; then -0.7%, +1.2%, 0% and -0.7%; and in the final suite -0.9%, -3.8% and -3.9%. The mean is -1.8%. The probes are 1.0% of a profile with the tombstones and 0.7% without; a difference of two profiles showed nothing else.

Without cgo, Pebble's memtables are on the Go heap. The ledger's two of 16 MiB took a controller's added heap to 71 and 72 MB, of which the filter is 20. With 8 MiB it is 57 and 59 MB, and filing took the same 107 s side by side.
