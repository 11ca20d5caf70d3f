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

## Left open

- Fairness is by the name of a token and on each node. Senders that share a token share its queue.
- A TLS handshake precedes the token, so a storm of new connections is bounded only by the connection limit.
- The window is that of the receiving node. Many receivers can still overload one leader, which then refuses work that they have done.
