# The cost of a phone's request

## Problem

A phone sends about 10 records, 1,300 bytes before gzip, to any node. e9dc277 spent 233 µs of CPU on that over all nodes, and with links and regrouping the cost had risen to 259 µs. The target is 100. [The earlier profile](ingest-cpu.md#second-round) named what was left to try: another HTTP server, and requests that share a call, a log entry and a table write. All four were built.

**The target is missed.** On an idle machine the first three changes below reached 6,520 requests a CPU-second, or 153 µs. The last two added about 9% on a busy one. The final build, `88a755e`, was compared with e9dc277 only on a machine with a load average above 100, both at the same time on the same eight cores, and e9dc277 without erasures:

| Requests a CPU-second | e9dc277 | `88a755e` |
|---|---|---|
| Open connections, no TLS | 4,110; 3,810; 3,890 | 5,850; 5,400; 5,410 |
| A full TLS handshake each | 1,150; 1,120; 1,140 | 1,220; 1,260; 1,130 |
| A new connection with a ticket each | 1,020; 1,100; 1,180 | 1,090; 1,440; 1,370 |
| Sessions resumed | 33% | 99.9% |

## Each change by itself

Requests a CPU-second, with three nodes in a closed loop of 1,024 batches, through the last regrouping, and with exact counts. In the first three rows the variants ran at the same time on three cores each of an idle machine, against 5,370, 6,520 and 6,520 with all three. In the others they shared the cores of a busy one.

| Change | Gain, three runs | Kept |
|---|---|---|
| [Idempotency records in chunks](idempotency-size.md) (`f5cd024`) | +15%, +24%, +17% | Yes |
| An HTTP/1.1 path without `net/http` (`f45eec0`) | +15%, +22%, +23% | Yes |
| Up to 64 batches in one forwarding call, collected for 4 ms (`2e9004a`) | +10%, +4%, +11% | Yes |
| Groups for a local leader too (`947a09f`) | +4.8%, +6.6%, +3.0% | Yes |
| No timer for a member of a group (the same commit) | +1.7%, +6.5%, +5.3% | Yes |
| Collecting for 8 ms | +4.9%, -4.8%, +4.5% | No: unclear, and every answer is later |
| Up to 16 batches in one log entry (`d3b4711`) | +2.8%, -0.5%, +3.4% | No |

**Wrong guess:** that the log entry was a large part. Raft already puts the entries of a commit into one message and one write, and what remains for each is a few small allocations. Sharing them needs offsets that are no longer log indexes, which the prototype gets by opening no existing log.

A group forms only while 16 small batches are in flight from one node to one partition, about 600 a second. In a fleet of 100 nodes and 77 partitions that takes millions of requests a second. So groups help small clusters, and large ones only with senders that route directly.

## The HTTP server

A handler that reads 700 bytes and waits for a tick of 10 ms, on one core of a busy machine, with 300 connections. Server CPU time for a request, in µs, three alternating runs:

| Server | Time |
|---|---|
| `net/http` | 51, 54, 52 |
| fasthttp 1.80.0 with its adaptor for `http.Handler` | 46, 44, 48 |
| fasthttp with a handler of its own | 29, 26, 29 |
| `leanhttp` with the same `http.Handler` | 28, 31, 29 |

fasthttp is as fast, but only with a second copy of authorization and the OTLP handler. And it would have to own the port: queries there need `net/http`, whose connections the reader consumer tracks, and fasthttp gives up a connection only after it has consumed a request. A second port would change every exporter's endpoint.

So `leanhttp` takes the narrowest case, a POST to three paths with one `Content-Length`, and validates fields with `httpguts`. For anything else it hands the connection to `net/http` with that request unread, so it never answers a malformed request itself. `FuzzParse` checks that `net/http` reads every head that it accepts in the same way and to the same end.

The first profile still had 9% in `net/http`. Our generator sent its API calls on the same connections, each of which then stayed on the slow path. Exporters do not, and the generator no longer does.

## What is left

Shares of a `perf` profile of all three nodes through the last regrouping, on a busy machine, applied to 153 µs. The rooflines are our own arithmetic, from [the per-record figures](ingest-cpu.md#roofline-and-measured-cost) where there are any.

| Stage | Roofline, µs | Measured, µs |
|---|--:|--:|
| Client socket: read, write and the loopback delivery | 15 | 21 |
| HTTP parsing and response | 1 | 11 |
| Handler, admission and forwarding | 2 | 15 |
| Inflate, half of it for the code tables | 4 | 7 |
| Digest, parse, subjects and tombstones | 3 | 10 |
| Idempotency | 1 | 7 |
| Propose, Raft and apply | 1 | 13 |
| Peer connections | 2 | 12 |
| Log writes | 2 | 5 |
| Build and copy segments | 4 | 14 |
| Regroup | 5 | 17 |
| Scheduler, garbage collector and the rest | 0 | 20 |
| **Sum** | **40** | **153** |

The socket, the work on the records from inflating to regrouping, and the runtime are about 90 µs together, and no sharing among requests touches them. The rest would have to vanish.

## An event loop and larger groups

At peak a request makes about 3.5 system calls, two of them reads, and half a context switch. `c4ce835` has a loop that takes the sockets from the runtime's poller and polls them each 3 ms. No packet wakes a thread, no read finds an empty socket, and the calls bypass the scheduler. It sets no deadlines, which flatters it, but a handler still runs on the goroutine of its connection.

| Design | Idle machine, against 6,570 | Busy machine, two runs | Kept |
|---|--:|--:|---|
| The event loop | +3.9% | +4.5%, -6.7% | No |
| Groups of up to 192, collected for 12 ms | +4.1% | +7.6%, +5.7% | Yes, with 120 (`99efb94`). The median answer at peak takes 37 ms instead of 35. |
| Both, with `GOMAXPROCS` 2 | -3.9%, at 58% of the rate | | No |

**Wrong guess:** that wake-ups were the gap. The scheduler and its monitor are 10% of the profile, and the write of the response alone is 9%. The rest of that profile bounds the designs that were not built: the idempotency lookup and table are 3%, rounds 10%, and first segments with their copies 7%. The result is 7,630, or 131 µs, measured on `c4ce835` with its switches off. Removing all three entirely would leave 105.

## TLS

Each Go process draws its own ticket keys, so a client that rotates over three nodes resumed 33% of its sessions, and behind a larger load balancer would resume almost none.

| Option | Verdict |
|---|---|
| One key for all tickets, from the secret | No. A TLS 1.2 ticket holds the master secret of its session. The cluster secret is on every disk and in backups, so it would open recorded traffic of riders long after their erasure. |
| Random keys that the controllers rotate | No. In their log the keys reach a disk too, and in memory alone they need a protocol of their own. |
| **Derived keys for TLS 1.3, keys in memory for TLS 1.2** | Kept. Go resumes TLS 1.3 only with a new key exchange and without early data, so the ticket key opens no traffic. It lets its holder pose as a node, which the secret allows anyway. |

**Wrong guess:** that resumption would make short connections cheap. Such a request costs about 800 µs on the busy machine, and a ticket saves only the certificate and its ECDSA signature, about a tenth and within the noise of these runs. The key exchange remains: X25519 with ML-KEM was 23% of the profile. With an operator's RSA key the saving should be larger; we did not measure it.
