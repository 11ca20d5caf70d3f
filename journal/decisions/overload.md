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

## Left open

- Fairness is by the name of a token and on each node. Senders that share a token share its queue.
- A TLS handshake precedes the token, so a storm of new connections is bounded only by the connection limit.
- The reproduction shows the lost goodput, but not the lasting collapse, and the changes have not run on a fleet.
- The leadership of a flooded partition still moves. The moves look like the controller's handovers off a slow collector, which cannot help when the load follows the leadership.
- While a partition has no leader, each waiting batch is sent to its replicas again, with its body, at least every 150 ms. They no longer inflate it.
