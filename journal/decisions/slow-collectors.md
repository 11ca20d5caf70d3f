# A slow collector, for clients that cannot steer

## Problem

A stock client's batch goes to the leader that its ingest ID hashes to. One leader among 45 has 2.2% of the batches, so the slowest machine sets the p99. With equal work, 45 one-core collectors were 44 to 95% busy.

## Options

One run of two to three minutes each, on the same 45 machines, without the first 30 s. gRPC with gzip and TLS, round-robin. The speed of the hosts changes between runs, so differences under about 30% mean little.

| Records/s | Design | Ack p50 | p99 | p99.9 | Machines busy: mean, highest |
|--:|---|--:|--:|--:|--:|
| 1.5M | Leaderships by count | 35 | 169 | 313 | 64%, 95% |
| 1.5M | Off machines above 80%, and off every delayed node (e0f426d) | 36 | 156 to 252 | 283 to 691 | 64%, 94% |
| 1.5M | The same again | | collapse | | |
| 1.5M | The same with `commit_delay: 45ms` | 43 | 139 | 319 | 58%, 78% |
| 1.5M | And two partitions a collector | 43 | 211 | 438 | 67%, 95% |
| 1.8M | By count, with the standby replica and the new gRPC server | 32 | 183 | 484 | 60%, 93% |
| 1.8M | Off machines above 80%, and off delayed nodes only to a machine with spare CPU (851ac92) | 33 | 228 | 421 | 61%, 95% |
| 1.8M | The same with `commit_delay: 40ms` | 39 | 134 | 360 | 56%, 76% |

- **Moving by utilization gained nothing.** A leadership is about 45% of a collector's work, so the receiver became the slowest machine. It was removed.
- **Moving off every delayed node is dangerous.** In the collapse, one machine sent 14 MB/s where the others sent 6.5, and the senders' retries filled their queues. The logs of that run were lost; I infer that its neighbors counted as delayed and gave it their partitions. A move now needs a receiver that is predicted to stay below 90%.
- **Finer partitions cost more than they gain.** Each has its own fsyncs and messages, 9 points of the machine for the second.
- **A longer commit delay helped most**, by saving messages and fsyncs. The default stays 25 ms, because a machine with several cores has no such problem.
- **Claiming the ID at its owner while the payload goes to a healthy log** was [later built and timed](messages-and-copies.md#timed-designs), without a slow machine. The claim would still wait in the queue of the slow machine, and a duplicate would no longer follow from one log (I1).

## What is kept

Each collector probes its storage nodes once a second anyway. The time from when a probe is due until its first response covers a starved process and a slow network alike. The controller calls a node delayed above 40 ms and 8 times the median. The utilization of a machine only decides who may receive a leadership, and is ignored for collectors that share a host.

The fault is on a collector that the senders do not call. 1.4M to 1.6M records/s, `commit_delay: 40ms`:

| Fault | p99 | p99.9 | Slowest | p99 of the minutes around it |
|---|--:|--:|--:|--:|
| Frozen for 15 s; the 30 s around it | 128 | 1,652 | 2,605 | 116, 142 |
| Stopped for 150 ms of every 300, for a minute | 156 | 283 | 1,302 | 142, 123 |
| The same in another run | 183 | 367 | 1,090 | 95, 134 |
| Four busy processes beside it, for a minute | 92 | 187 | 513 | 123, 97 |

In the first of those, the leadership returned after 30 s and left again. The hold is now a minute.

## Handovers answered 503

Every slowest answer of about 1.2 s above is a handover. Raft takes no proposal during one, so the queued batches ended with an unknown outcome, and the client waited for `Retry-After`. Losing a storage node caused nine such refusals. Those batches are in no log, so the entry node now sends them to the next leader. The scenario `handover-refuses-no-batch` fails without that.
