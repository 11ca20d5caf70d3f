# The workload and how it is measured

## Problem

Every performance figure comes from one generator. It has to be several times faster than the cluster (the target is 250,000 records a CPU-second, and on a fleet the generators share the machines), and it must not flatter the store. The second risk is larger: the layout clusters rows by rider, so anything that concentrates riders improves compression, index size and erasure cost without any engineering.

All numbers are from a 32-vCPU AMD EPYC guest that other jobs were using (load average about 30), so the ranges are wide.

## Encoding

| Option | Spans/s on one core, three alternating runs |
|---|---|
| pdata: copy finished batches and marshal them, with no simulation | 625k, 745k, 720k |
| Wire bytes written directly, simulation included | 3.19M, 2.55M, 2.92M |
| Resend a pool of batches under new ingest IDs | Not built: repeated trace IDs and riders would shrink every index |

We write wire bytes. A nested message reserves one length byte and moves its content only if it reaches 128 bytes, which keeps the varints canonical without a sizing pass. The tests decode the output with pdata. `BenchmarkNext` gave 2.3M to 2.9M records/s for the lean mix, 1.3M to 1.6M for the rich one and 4.2M to 4.4M for phone batches.

The whole tool costs more than its encoder. With `GOMAXPROCS=1` it sent 4.3M records over HTTP in 6.0 CPU-seconds, about 715k records a CPU-second. On all cores and with erasures it fell to about 335k; in that profile generation was 25%, writing requests 19% and the per-rider counters 12%. We have not tuned it further.

## Size

The first version came to 131 bytes a record, not the 150 that was guessed from the field sizes. A random `thread.id` on spans and logs and an `items` attribute on internal spans made it 150. The rich profile is 534.

| Batches | Bytes a record | zstd (fastest) ratio |
|---|---|---|
| lean, 500 | 150 | 2.9 |
| lean, 8,000 | 149 | 3.2 |
| rich, 500 | 534 | 5.5 |
| phone, 10 | 131 | 1.8 |

The roofline assumed a ratio of 4.0, so this data is harder to compress than the data behind that estimate. Span IDs, trace IDs, rider IDs and nanosecond times are all random here.

## Batches and traces

Putting a whole trace into one batch is simplest, but then a trace lookup reads one partition, and each batch needs a resource for every few spans. One service a batch is what an SDK sends, but a quiet service would take too long to fill one. So 64 batches are simulated together, grouped by service and then cut. A span batch has 44 resources on average, and a window of 32,000 spans held 4,118 traces, 2,434 services and 9,132 parent links that cross batches.

## Riders

With plain Zipf over 9 million riders, the first would by arithmetic send 6% of all rider records. The density is 1/(rank + 100) instead; the busiest rider then had 4,982 of 5 million.

The first version kept 2,048 riders active at a time. Counting distinct riders showed that this was a wrong guess: a burst was over within about a second of load, so it landed in one segment.

| Active riders a generator | Distinct riders in 100k records | in 1M | in 10M |
|---|---|---|---|
| 2,048 | 2,551 | 8,836 | 58,782 |
| 32,768 (chosen) | 6,326 | 25,916 | 72,118 |

Storage figures taken with the smaller number are not comparable with later ones. What remains friendlier than production: a cluster with a few partitions keeps more of a rider's records together than one with hundreds, and all records of a trace arrive within one window.

## Verifying a count under erasures

Whether a given batch is stored and scrubbed, or dropped on arrival, depends on a race that the generator cannot see. The final state does not: it is all acknowledged records less those of the erased riders. So the generator counts acknowledged records for each rider and subtracts, and the check is exact without using the server's rejected counts. Those are checked separately, for each batch, against the bounds that the race allows.

Drop counts do depend on each arrival. `phones` makes them exact by erasing only while the phones are offline, and by letting a process kill itself only when every request has its answer in the journal. The kill still interrupts other phones' buffer writes, and still falls between an answer and the removal of its batch. Go's HTTP client silently resends a request that has an `Idempotency-Key` when a connection breaks, so the sender clears `GetBody`: otherwise there could be arrivals that it never counted.

With 10 million tombstones loaded on three local nodes (89 s), 2,000 phones in 8 processes went through 238 crashes and 800 erasures: the cluster counted 173,690 drops, as the journals did, and held exactly the other riders' 384,000 records.

The first run of the test that kills each node under load found a first request answered with `Idempotent-Replayed: true`. The receiving node had repeated a call whose leader died, which would also have counted that arrival's drops twice. An undecided batch is now a 503, and only the client repeats it.

## Sender buffer

One file a batch costs two fsyncs an append, where a shared log would cost one. We chose it because an acknowledged batch then leaves the disk at once, with no compaction, and a phone's buffer is a copy of personal data that no erasure reaches. The log was not built.
