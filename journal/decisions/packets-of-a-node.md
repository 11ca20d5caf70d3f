# The packets of a node

## Problem

On 500 one-core machines a collector [spent a fifth of its core outside its process](../measurements/where-the-time-goes.md) at 22 batches a second. [An earlier count](messages-and-copies.md) had only the writes, but a pure TCP acknowledgement passes the tunnel too.

## Counts by cause

12 collectors with 10 partitions and 7 storage nodes, each pinned to one of four shared cores, at 11,000 lean records/s a collector. 23 senders used gRPC with gzip and TLS behind a balancer, with erased senders. A temporary patch read `TCP_INFO` of each socket, and named each frame, timer and fsync. One run of 25 to 30 s each.

| Packets in and out, each second | Collector, fc78f03b | After | Storage, fc78f03b | After | Change |
|---|--:|--:|--:|--:|---|
| gRPC clients | 212 | 135 | | | Bandwidth pings, 0e3cba0f |
| Raft appends | 152 | 95 | | | Replies, be9a9fbe |
| Raft heartbeats | 87 | 39 | | | Replies alone gave 54; fewer heartbeats, be9a9fbe |
| Calls: forwarding, markers, ledger, probes, reports | 309 | 279 | 76 | 68 | Readiness probes, bf87821f, were 13 calls made or served, and are 6 |
| Generations | 164 | 163 | 151 | 157 | |
| Commits sent to witnesses | 71 | 70 | 122 | 120 | |
| Segments and rounds | 42 | 43 | 84 | 86 | |
| **All** | **1,036** | **823** | **433** | **431** | |
| Of those, pure acknowledgements | 422 | 309 | 186 | 187 | |
| Socket writes | 305 | 256 | 78 | 76 | |
| Context switches | 1,378 | 1,197 | 725 | 579 | Sockets, 94dafc9b |

At 35,000 records/s, with 6 collectors, it was 1,643 and 1,411 packets. A collector makes 54 fsyncs a second: 37 for 18 commits on two logs, 7 for link tombstones, 4 for its generation and 6 for cuts and the idempotency table. None is for an entry that needs none. It made 2,800 system calls: 600 `epoll_pwait`, 590 `futex`, 560 `read`, 350 `nanosleep` and 340 `write`. Its own timers fire only 43 times.

By the code, 283 collectors change little: a node has about 11 witnesses instead of 8.5, and the readiness probes fall from 15 to 6 every 2 s. A forwarded batch takes 3 to 4 packets at either size.

**Wrong guesses:** that keepalives, handshakes, long polls or TLS records count. Together they are a few packets a second, and both servers already merge their writes.

## Decisions

- **A follower responds on the connection of its leader.** Each direction had its own connection, so each message had its own acknowledgement, and each connection needed pings.
- **No heartbeat goes to a follower that has acknowledged an entry of the last tick.** The longest gap between two messages of a leader is 400 ms instead of 300; an election still needs 1 s. The standby keeps its heartbeats.
- **The bandwidth ping of grpc-go waits up to 30 s.** The spacing of 200 ms did nothing for a connection with one request a second. Other pings may have a timeout, and keep that spacing.
- **A readiness check probes two voters of three partitions,** and the other nine only if those have not all responded within 100 ms.
- **An unused connection stays for two minutes.** That should spare the 0.6% of the batches that met a closed one on 500 machines. It was not measured.
- **Sockets use `RawSyscall`.** An ordinary system call wakes the monitor thread of the runtime, which then sleeps and wakes every millisecond until the process is idle again. The price: after an idle period, a computation without any file I/O is not preempted until the next timer, at most 100 ms later, while the second P keeps running.

Three clusters of 6 collectors and 4 storage nodes side by side on four cores of a busy machine, three runs:

| Each second | fc78f03b | The first five | And `RawSyscall` |
|---|---|---|---|
| Collector: packets | 901; 909; 930 | 753; 753; 776 | 748; 757; 756 |
| Collector: context switches | 1,165; 1,197; 1,144 | 1,139; 1,181; 1,121 | 1,044; 1,078; 1,047 |
| Collector: CPU ms | 109; 108; 113 | 107; 109; 112 | 104; 104; 106 |
| Storage: context switches | 608; 586; 583 | 608; 616; 585 | 505; 483; 483 |
| Storage: CPU ms | 45; 38; 40 | 43; 42; 41 | 41; 36; 39 |

On loopback a packet is cheap, so the first five save about 1% of the process. **On 118 machines their gain was not visible.** At 39,000 records/s a collector made 464 peer writes a second instead of 510, and spent 24% of its core outside the process before and after. That build had other changes too, and lacked `RawSyscall`. A fit over those collectors gives 7% of a core, plus 0.4 ms for each fsync, plus 13 µs for each 1,400 bytes in the tunnel. So at that load bytes and fsyncs count more than packets. The lower load was not repeated there.

## What failed

The first version replied on the peer's connection whenever a message had just arrived, and two witnesses shared one connection for their generations, which saved 30 more packets. Three `partial-*` scenarios failed, so it was never committed:

- A controller leader behind an inbound firewall rule stayed the leader, because its own connections carried the responses. Nobody could call it.
- A cut in one direction between two controller followers was never reported, because one of them no longer dialed.

So the one-way connections were also the probes of [stalled links](stalled-links.md). Generations keep theirs, and a reply needs input within the last 2.5 s on a connection that the follower has dialed. **Such a leader now loses its quorum up to 2.5 s later than before.** The promise for that fault is 60 s.

## Not built

| Idea | Reason |
|---|---|
| Generations that wait for a ride on appends and commits | Only 4 of 11 witnesses get those, and the wait needs a shorter interval for the same window. An estimated 45 packets. |
| Fewer witnesses | [Reverted before](messages-and-copies.md). Generations and commits are now 28% of the packets of a collector, and 64% of those of a storage node. |
| Longer delays of acknowledgements | Linux waits at most 40 ms on a fast network. |
| The commit index on a timer instead of at each tick | Only the leader writes it alone: an estimated 0.2% of a core. |

## Against 0.4.0 on three nodes

`scripts/compare-ingest`, with exact counts, on a machine with a load average of 75 to 300. Most runs were side by side on the same four cores.

| Traffic, records/s | Thousands a CPU-second: f78baa34 to main | Peak MiB | Ack p99, ms |
|---|---|---|---|
| Lean, 70,000, without `RawSyscall` | 72.1 to 70.2 | 377 to 360 | 912 to 930 |
| Lean, 70,000 | 72.1 to 71.5 | 377 to 387 | 912 to 859 |
| Lean, 110,000 | 76.0 to 76.8; 77.9 to 78.0 | 439 to 437; 453 to 501 | 80 to 81; 78 to 80 |
| The same, while the host stalled both | 75.7 to 79.4 | 533 to 626 | 15,479 to 13,475 |
| Lean, 200,000, alternately | 120.2 to 111.8; 102.0 to 99.7; 108.4 to 113.0 | 728 to 613; 628 to 588; 565 to 747 | 110 to 68; 88 to 97; 215 to 68 |
| Rich, 30,000 | 28.0 to 29.6 | 446 to 455 | 1,134 to 1,134 |
| Mostly logs, 100,000 | 70.5 to 73.0 | 458 to 398 | 405 to 465 |

The two are equal within this noise, and the peak memory differs in both directions. The profile has no clear gain left: the scheduler takes 13%, and no function of the product over 2%.
