# Connections between collectors before the load

## Problem

On 500 one-core machines, the load rose from 0 to 10M records/s at once, 17 s after the partitions were placed. The ack p99 was 140 to 195 ms in most periods of 20 s, but 748 ms over the five minutes. A p99 of 500 ms allows 69,000 slower batches. The first 20 s had 83,000, and the kill of the controller leader 13,000.

For six seconds the collectors had no idle time. The mean collector, in % of its core:

| Second | Process, user | Process, system | Kernel and tunnel | Stolen | Idle | Batches acknowledged, of 23,300 |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 22 | 11 | 41 | 18 | 7 | 14,200 |
| 3 | 21 | 17 | 37 | 19 | 8 | 22,200 |
| 5 | 21 | 15 | 35 | 16 | 12 | 28,800 |
| 8 | 20 | 11 | 31 | 8 | 28 | 25,800 |
| 22 | 19 | 6 | 28 | 5 | 42 | |

That is about 2 s of extra time on each. The run has no profile of those seconds, so the two causes are inferred:

- **Connections.** Each collector dials 243 leaders with its first batches, and each leader accepts 282. That costs TLS, the kernel, and on these machines the setup of a tunnel for each pair.
- **The first use of memory.** The process grew by 180 MB in 9 s, and its system time follows that growth, also in a later step of 36 MB. The host of a fresh virtual machine has yet to back those pages. On 118 machines that had run before, with 55 partitions and the same load a node, the system time stayed at 6% from the third second, and nothing saturated.

**Wrong guesses.** The admission window starts at its maximum, and the waits for it and for credit had a median of 0. The senders were behind their schedule by a mean of 28 ms. The failed attempts began only in the fifth second, and 85% of the sampled appends that failed after over a second went to three collectors. Half of the batches were diverted while all collectors were saturated, which moves work without relieving any; what that cost was not measured.

## Design

A collector dials the others while it is idle, one in 30 ms, and probes a connection that has been unused for a minute. Under load it sends nothing more. [The protocol](../../docs/internals/format/transport.md) has the bounds.

| Option, not built | Why it lost |
|---|---|
| Only the leaders | They are 86% of the collectors, and a spare that takes over would start its term with all its handshakes. |
| Cheaper handshakes, by resumption or another key exchange | User time is the smallest part of the excess. |
| A limit on concurrent dials under load | The batches would wait for it instead. |
| A probe in under 30 s, after which the tunnel of these machines forgets a peer | It is a property of the test machines. The minute follows from the idle timeout. **So after a longer idle time the tunnel's part returns there,** while a load that starts within 30 s of the dials is spared both. |
| Touching the heap at the start | The runtime would return it, and a small node would hold memory that it never needs. |

## Measurements

120 collectors with 103 partitions as processes of one machine, 10 s after their elections: 300,000 records/s in batches of 100 for 8 s, old and new alternately. There is no tunnel. The load average of the host rose from 40 to 270, so the latencies say little, and the third pair nothing.

| | CPU-seconds of a collector | Records sent, millions | Ack p50; p99 in ms | Idle: % of a core; descriptors; MiB |
|---|---|---|---|---|
| Before | 0.94, 0.92, 0.51 | 2.4, 2.4, 0.9 | 78; 413. 301; 912. 3,052; 5,751 | 1.8 to 2.5; 115; 55 |
| After | 0.75, 0.72, 0.59 | 2.4, 2.2, 2.2 | 43; 160. 119; 1,068. 614; 1,302 | 2.0 to 2.2; 315; 63 |

The first pair saves about 0.9 ms for each end of a connection, which would be 0.5 s on a leader among 283 collectors. The gain on 500 machines was not measured for this entry. A cluster whose senders route their batches pays 40 KiB for each end, and gains only when batches are diverted.

## The kill of the controller leader

The successor was elected 1.08 s after the kill, and batches with a late link waited 0.84 s at the median and 1.46 s at the p99. In the next second they took 40 ms, so neither the redirection nor the call budget adds much. The second is the lease, for which a follower refuses to vote. A refused connection could end it early, but a firewall can refuse one while the leader lives. It stays unchanged.
