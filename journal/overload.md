# Goodput and fairness under overload

## Problem

Offered twice its peak with 8,192 requests in flight, e9dc277 acknowledged 60 to 64% of that peak. The only bound was the [memory budget](ingest-admission.md), which a request could exceed at any step, and the leader had a smaller one for forwarded batches. So most refused requests had already been inflated, and many parsed, encoded and sent. One token could take all of both budgets.

## Design

A request passes two checks. Before its body is read, it is refused if its token already fills its share of the queue, or has a request that has waited for 0.5 s. Before its body is inflated, it waits for a window of decompressed bytes, in deficit round robin among the tokens.

| Question | Rejected | Chosen |
|---|---|---|
| Queue or refuse at once? | No queue: every short stall would cost its senders a `Retry-After`. | A queue of a quarter of the budget. A request that is in it is served unless nothing moves for 2 s. |
| Wait before or after reading the body? | Before: slow uploads would hold the window, and unread streams the flow-control window of their HTTP/2 connection, which the admitted streams need. | After. A refused body must be read and discarded anyway. |
| Size of the window | Fixed: a stalled partition or slow commits would fill it on an idle node. Bounding only the CPU stage: the leaders and builders would fall behind and refuse. | It shrinks by a quarter in each 100 ms in which most requests were 75 ms slower than the recent best, and otherwise grows by an eighth. The floor is 1 MiB a core. |

The rejected options were reasoned about, not built. The majority rule is what separates overload from one frozen leader; `TestLatencyWithoutOverloadQueuesNothing` has both cases.

## Each step by itself

Three nodes on four cores, batches of 500 with gzip. The first three rows are single runs on a busy machine.

| Change | Goodput, HTTP | gRPC | Failed attempts |
|---|--:|--:|--:|
| None; a closed loop of 8,192, with the retries after its end | 59% | | 60,000 |
| Queue and window | 75% | 70% | 71,000 |
| `Retry-After` of 2 to 6 s for a full queue | | | 24,000 |
| The same with the lean HTTP/1 and HTTP/2 servers, on an idle machine | 73%, 89%, 100% | 71%, 95%, 97% | 21,000 to 23,000 |

**Wrong guess:** that refusing early would be enough. Each refused sender came back after a second or two, and a refusal still reads 20 KB from a socket and writes an answer. In the profile, `net/http` and the discarding were 15%. A longer delay is the only way to make a refusal cheaper than that. It is random so that the senders do not return together, and stays within the 10 s that an SDK gives an export.

The three runs of the last row rose in their order, on a fresh machine whose host had yet to back its memory; the generator holds 8,192 bodies. For the runs below, the memory was touched first.

## Result

`da55314` against e9dc277, alternately on an idle machine, through `tombline-load bench`. Every run had exact counts.

| | e9dc277 | `da55314` |
|---|---|---|
| Goodput over HTTP, % of peak | 71, 81, 84 | 100, 103, 110 |
| Goodput over gRPC | 58, 77, 61 | 99, 106, 106 |
| Another token beside the flood, p50 in ms (alone: 5) | 2,820; 2,270; 2,550 | 85, 90, 94 |
| Its p99 (alone: 18 to 33) | 12,700; 11,300; 12,400 | 413, 367, 332 |
| Its failed attempts | 952, 746, 917 | 0 |

Figures above 100% mean that the suite's peak, with 64 in flight, is a little below what a full window gives. The other token's latency is mostly that of the window itself, which the flood keeps full.

## Found on the way

The first overloaded runs ended with 11 to 34 records too many. They were late links: a root span had waited in a retry until its rider was erased, and the search for such traces runs every 10 to 40 s. Twelve seconds later the counts had fallen by exactly those records. The generator's check now waits up to a minute for a count that is too high after erasures.

A second finding came from a run on a saturated disk, with commits of about 300 ms. At 300,000 records/s the window sat at its floor and passed 174,000, while e9dc277 beside it took them all. The fastest commits were still fast, so the baseline had not risen. **Wrong guess:** that a minimum describes the latency without load. Now a mean above 150 ms in the smallest window counts as external: the window reopens and tolerates 1.5 times that mean. `TestWindowReopensWhenCommitsTurnSlow` failed before that change. For the first second or two of such a period, requests can still be refused.

## Many forwarders, one leader

On 106 one-core collectors (`f8cba4b`), the senders had a backlog after a zone was cut off for a minute. About 9,500 of their batches in flight collected on the slowest partition. Each forwarder stayed within its own window, and together they kept 1,200 batches waiting for memory at that leader. It spent 28 to 50% of its CPU on inflating, normally 6%. Its leadership moved every 5 to 50 s, it built no segments, and the cluster's ingest stayed at half for over 5 minutes.

A replica inflated a batch before it checked that it was the leader, or that the partition would admit the batch. Nothing bounded the number of waiting or runnable handlers, and a refusal did not slow the forwarder. The changes:

1. Leadership, admission and the caller's context are checked before inflating, and again after the wait for memory.
2. Once a wait has timed out, at most 32 batches wait for that resource, and the others get the internal code `overloaded` at once. A fixed count was rejected unbuilt: it would refuse bursts that pass today.
3. After that code, the forwarder limits its batches in flight to that partition to those that remain. The limit grows by one for each stored batch and each 250 ms. A local refusal is fast, so the window does not count it as slow.
4. A node decodes one batch of 8 KiB to 8 MiB for each core at a time.

The local reproduction has 12 collectors, 3 storage nodes and one partition, whose three replicas share one core with a busy loop. `tombline-load services --protocol grpc --gzip` sends to the other nine. Versions ran side by side on a busy machine, and every run had exact counts.

| 4,096 in flight, single runs | Records/s | Unchanged, beside it |
|---|--:|--:|
| 1 to 3, with limits that last 2 s (the commit "Shed appends early at an overloaded leader") | 74,000 | 94,000 |
| The same, each replica on a contended core of its own | 46,000 | 73,000 |
| 1 to 4, 2 s | 96,000 | 81,000 |
| 1 to 4, 10 s (chosen) | 100,000 | 81,000 |

**Wrong guess:** that 1 to 3 would be enough. Alone they lost both comparisons, with four changes of leader in each run. The likely reason, not verified, is that the memory budget still admits about 150 runnable handlers, which compete with heartbeats and the builder. Change 4 was not measured alone. With 12 partitions and three slow nodes, no collapse appeared (794,000 unchanged; 660,000 with 1 to 3, later, on a busier machine).

| 9,500 in flight, three runs | Before | 1 to 4 |
|---|---|---|
| Goodput, 1,000 records/s | 87, 86, 98 | 142, 114, 172 |
| CPU-seconds of the replicas for a million records | 7.6, 7.6, 6.7 | 4.7, 6.1, 3.7 |
| Queryable, p50 in s | 10.8, 13.7, 9.8 | 6.0, 5.2, 3.8 |
| Changes of leader | 2, 2, 2 | 2, 2, 2 |
| Peak resident memory, MiB | 818, 789, 855 | 781, 785, 915 |

The replicas were pinned after their start, so the measured build had the number of decoders fixed at 1, as on a one-core node. Without overload, single runs showed no cost: 200,000 records a CPU-second against 193,000, and writes 1.49 s after a kill against 1.47 s.

## Credits

Those four changes did not suffice. On 216 collectors at 6M records/s (850f8c5), two triples of replicas collapsed without a fault. They received three times the bytes of a normal node: a refused body had already cost its way through the network. A limit for each forwarder cannot help when each has less than one batch in flight.

| Feedback loop | Change |
|---|---|
| Bodies are sent, refused and sent again, during an election every 150 ms | 54196a6 replaces change 3. A forwarder holds the batches of a congested or leaderless partition, and one small call waits in the leader's queue for credit. |
| Batches of one partition fill the window of every forwarder | They leave it, unless most partitions are congested. A refusal comes after 5 s, with a `Retry-After` of 2 to 6 s. |
| After 5 s, both followers build the segments of a late leader, which overloads their own partitions | They wait 15 s, and a copy may take 10 s instead of 2. This loop is from the code. |
| An overloaded leader counts as delayed, and the load follows the handover | Not if it is busy and receives 1.2 times the mean. A saturated node keeps its busiest partition. |
| A returning node counts as delayed for a minute, while its neighbor leads two partitions | For 5 s, within 30 s of its return. |
| A leader does not see bodies that queue in its network | 5bdbc6f: a call of 400 ms or an error also requires credit. |
| Mean utilizations lag, so receivers look idle | 5bdbc6f: a cooldown of 30 s, and the last 2 s of the receiver count. |

Credit for every batch was rejected unbuilt, because it would double the calls of a healthy cluster. The changes were measured only together.

The reproduction has 30 collectors, 6 storage nodes and 3 controllers on five cores of a busy machine. Signals limit each collector to a share of a core. A build overlay burns CPU time for each peer byte, and reports the utilization of that share. gRPC with gzip; each figure is one run, and every run had exact counts.

**Wrong guess:** that pausing a zone would reproduce the collapse. With 18 equal collectors, the old code recovered within 10 s. With a weak triple among 30 it had a hot partition and moving leaderships, but also drained. What reproduces it is one triple at a third of its CPU time for 40 s, which is below its normal load, with 1,500 batches in flight at 230,000 records/s:

| | Before (0667f1c) | 5bdbc6f | And no credit while builds lag (785ac88) |
|---|--:|--:|--:|
| Lowest rate over 10 s | 73,000 | 215,000 | 215,000 |
| Ack p50 30 s after the fault, ms | 10,838 | 6 | 12 |
| A node is saturated after the fault | until the load ends, 40 s | for 10 s | for 10 s |
| Failed attempts | 18,351 | 2,315 | 2,701 |
| Failed reads | 94 of 184 | 5 of 95 | 6 of 96 |
| Slowest record to be queryable, s | 29 | 15 | 11 |
| Changes of leader | 9 | 4 | 4 |

785ac88 was reverted: it gained little, and its peak rate was the lowest in each of three alternating runs of three nodes on three cores. Those gave 810, 769 and 793 thousand records/s before credits, 769, 678 and 836 with them, and 758, 654 and 711 with 785ac88. The node that was inspected made no reservation, so the cause is unknown and may be noise. At twice the peak, goodput was 103, 92 and 95% before, and 92, 118 and 100% with 785ac88.

On 54 one-core collectors at 1.55M records/s, 5bdbc6f recovered from the cut of a zone at once, with no failed read. On 84 at 3.1M (9e8e6f8) nothing collapsed, but there were 3.9 reservations for 100 batches, the p99 was 0.4 to 5 s, and about three leaderships moved each 10 s. Some machines lost 16 to 21% to steal time and were over 80% busy with one leadership. Several leaderships returned to the node that they had left after 5 to 8 s. By the code, a lagging mean made the receiver look saturated, so that rule now waits for the mean. That change has only a model test.

## Left open

- Fairness is by the name of a token and on each node. Senders that share a token share its queue.
- A TLS handshake precedes the token, so a storm of new connections is bounded only by the connection limit.
- A triple of saturated nodes has no outlet: no replica or slot moves because of load.
- A weak machine gets its leadership back after a minute if the receiver is over 70% busy, and then loses it again.
- A zone that is away for `repair_delay` has its log replicas rebuilt in the other zones, and moved back later. Neither that nor catching up is paced by load.
