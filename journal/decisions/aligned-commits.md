# Aligned commits

## Problem

At part load, a third of the CPU time goes by the message. Three nodes at 100,000 lean records a second made these peer writes a second, at 90ba050c:

| Writes | Cause |
|--:|---|
| 582 | Raft appends and their acknowledgements: 100 commits of three partitions, and 100 of the control log for their pending markers |
| 440 | Forwarded batches, and the responses to all calls |
| 154 | Raft heartbeats, two thirds of them for linearizable reads |
| 94 | Calls that pass pending markers |
| 184 | Everything else |

Beside them were 504 fsyncs. On one-core machines a commit also sends a message to each of two witnesses. So most messages follow a commit of a partition, and each partition committed 25 ms after its own last commit, at a phase of its own.

## Options

Thousands of records a CPU-second at 60,000 lean records a second, with erased senders and exact counts. Each pair ran at the same time on the same three cores of a busy machine, for 20 s.

| Variant | 25 ms, beside it | Variant | Gain | p99 of the acknowledgement, ms |
|---|---|---|---|---|
| 50 ms after the last commit | 51.1; 55.3 | 54.1; 57.2 | 5.8%; 3.5% | 49 to 74; 48 to 69 |
| At multiples of 50 ms on the wall clock | 52.5; 57.4 | 57.9; 60.2 | 10.2%; 5.0% | 43 to 72; 53 to 81 |

## Decision

A batch is appended at the next multiple of its delay on the wall clock. The commits of all partitions then share wake-ups, and their markers share a commit of the control log. A wrong clock only loses that sharing: the wait is measured on the monotonic clock and never exceeds the delay.

- **The default is 40 ms, not 50.** On one-core machines with jitter, the mean acknowledgement took 36 ms with a delay of 25, so 50 would leave no slack below 100 ms.
- **A batch of 8 proposals waits only for a multiple of 20 ms.** A sender with a fixed number of requests in flight gets one set through a commit, so a longer delay would lower its throughput. Phones have already waited 12 ms in their groups. Closed loops of 32 reached 392,000 and 306,000 records a second with this rule and a delay of 50 ms, and 311,000 and 481,000 before; the noise of that machine hides any difference. A first version kept 25 ms beside 40: a large batch then committed at the multiples of both.

## What follows a commit

Peer writes and fsyncs a second on three nodes at 100,000 lean records a second, in one run each. These runs were not side by side, so their CPU times are not comparable.

| After | Writes | Raft messages | Of those, heartbeats | Fsyncs |
|---|--:|--:|--:|--:|
| 90ba050c | 1,454 | 742 | 154 | 504 |
| Aligned commits | 1,235 | 573 | 150 | 366 |
| The first two changes below | 1,103 | 418 | 98 | 286 |

- **A linearizable read asks only the last majority,** and the other followers after 10 ms. That is the fall in heartbeats.
- **A burst of pending markers shares one commit.** The first had a commit of its own. Without delegates the leader now waits 5 ms for the rest: 117 commits a second instead of 145. Delegates do not wait, because each level would add to the slowest acknowledgements.
- **Groups of small batches leave halfway between two commits,** every 20 ms instead of 12 ms after their first batch. Side by side at 2,900 requests a second, twice: 3,055 and 3,013 requests a CPU-second against 2,886 and 2,926, with a p99 of 42 to 45 ms for both. The peak was not measured.

## Not built

| Idea | Reason |
|---|---|
| No message that only advances the commit index | Such an append is already held back, and the next entries replace it. |
| Lazy appends to the third replica of a partition | That is the standby. |
| The same for the control log | It would save half of its messages, but each commit would wait for one given follower instead of the faster one. Alignment removes commits instead. |
| Forwarders that hold batches until just before the common commit | A pair of nodes exchanges 4 to 25 batches a second, which is no more than one a commit. |
| No write of the commit index at a tick that follows an append | It would save an estimated 0.4%, and double the 100 ms in which a batch can look uncommitted after a rollback. |
| A limit on the rate of read rounds | It would also limit the throughput of a few sequential readers. |
| Detecting a closed loop from the phase of arrivals | It needs a hysteresis and probing, for about the result of the rule above. |

## 25 against 40 ms on a quiet machine

One binary on three nodes, 60 s with erased senders and exact counts, alternately three times.

| Lean records/s | Thousands a CPU-second, 25 ms to 40 ms | Ack p99, ms |
|--:|---|---|
| 100,000 | 81.7 to 91.9; 95.6 to 104.0; 98.0 to 95.1 | 44, 40, 40 to 54, 53, 54 |
| 250,000 | 110.1 to 124.4; 129.8 to 141.1; 127.8 to 126.6 | 46, 42, 42 to 55, 54, 55 |

The host drifted: four other clusters in the same runs changed by 8.3, 3.5 and -2.5%. Net of that, 40 ms gains about 4%, between 0 and 6, and costs 12 to 13 ms. **It stays,** because the p99 is half of its limit. A delay that follows the load was not built: the gain is the same at both rates, and on one-core machines [the longer delay also had the shorter tail](slow-collectors.md#options).
