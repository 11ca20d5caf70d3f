# Finding a late leader by its real appends

## Problem

A collector that was paused for 0.7 s of every second kept its partition, and the p99 through the other nodes stayed at 650 to 700 ms. The controller judged a collector only by [its own probes](slow-collectors.md#what-is-kept). Their interval was one second too, and each began when the last had ended. So they locked to the phase in which the process ran, and none saw a pause.

A node cannot time its own appends either. While it is paused they wait in its sockets, and each then looks fast from its arrival to its response.

## Design

| Question | Choice | Why |
|---|---|---|
| Who measures | The forwarder: a call is late above 100 ms and 12 times its running median over all leaders, without the wait for the commit | The median absorbs a slow forwarder, slow disks everywhere and a general overload |
| Who decides | The controller, from the late calls of 8 s in each heartbeat | Among 600 collectors, one forwarder calls one leader every 8 s. Only the sum has enough samples. |
| What is late | A half second in which over 20% of a leader's calls are, plus twice the share of the other leaders | A decaying mean either misses a pause every 10 s, or acts on a single one |
| When to act | Two such half seconds, 1.5 to 60 s apart | One pause and its backlog move nothing; any period up to a minute is caught at its second or third pause |
| When to return | A minute after the last late half second or probe, doubled at each relapse | A node without leaderships gets no appends. The probes, now at random intervals, show whether it still stutters. A node that is only too slow for its load shows nothing, hence the doubling. |

A forwarder asks for an early heartbeat only when a leader is late for the second time.

**The receiver was chosen by a prediction,** which added 45% to its utilization and required under 90%. But utilization is not proportional to the load, because commits and wake-ups are shared by more batches as it rises: the cluster below is about 60% busy at half of its peak, and 74 to 80% at 65%. So nothing moved at the loads that matter. Now any replica below 90% may receive, and a mistake is undone: a receiver that is late for 8 s counts as overloaded, returns the leadership, and keeps that partition from trying its third replica for 3 minutes. It does not return it to a node whose probes are late without any leadership. That replaces the rule which suspended all moves on a shared host for 3 minutes.

Utilization now covers only the CPUs that the process may use. On a shared host above 90%, late appends are ignored: at saturation the backlog gathers at one leader by chance, and would follow the leadership.

A delayed node that leads the controllers passes that on too, because late links wait for its commits. On three nodes with erased senders, acknowledgements were back under 60 ms after 11 s when that waited for proof of a stall, and after 5 and 6 s without.

## False alarms

**Wrong guess:** that a median and the shares of the other leaders would tell a slow node from a busy cluster. The first form (f2c8caf6) ran alternately with 224221f1 on an idle machine, with twelve collectors that were about 95% busy. It moved leaderships before any fault in 9 of 12 runs, which raised the p99 from 80 to 90 ms to 750 to 1,500. One frozen node caused 10 to 12 moves instead of 3.

| Cause | Change |
|---|---|
| A leader was blamed for a slow follower, and for ordinary queueing | The wait for the commit is subtracted. The factor is 12 instead of 4, and nothing is late above a median of 50 ms. |
| With one of twelve nodes down, the share rounded up to two. The node with two counted as slow, and passed both on. | A surplus is more than 1.25 times the mean |
| The start of an outage counted as a stutter, so a returning zone got no leadership for a minute | A node that goes down within 6 s of its first lateness is not held |
| At saturation, the senders' backlog gathers at one leader after another | A node whose CPU time is near the median is not delayed while it has a standing queue, or while others have been late too |

The last was the most costly. In a closed loop of 96 batches, goodput fell from 335,000 to 221,000 records/s after two moves. The standing queue alone did not suffice: two runs fell from 343,000 to 270,000 and from 321,000 to 268,000. With both conditions, three runs of 28 s had no move, and ended at 308,000 to 367,000. The price is that a stutter within 15 s of a saturation is found a few seconds later.

## Results

`scripts/measure-collector-faults`, with twelve collectors at 15% of a core each, gRPC with gzip, and no ingest ID. The senders avoid the faulty nodes. Every run had exact counts. The p99 covers the fault after its first 5 s.

On the idle machine, alternately three times, with the first form:

| Fault | 224221f1 | f2c8caf6 |
|---|---|---|
| Stutter at light load: p99, ms | 626, 638, 651 | 5, 6, 5 |
| Stutter at 95% busy: p99; failed attempts | 11,731, 4,027, 2,095; 6,691, 400, 271 | 1,974, 267, 1,007; none |
| Freeze at 95% busy: the same | 15,479, 10,417, 5,528; 9,384, 3,881, 1,512 | 3,369, 2,553, 2,095; 63, 0, 0 |

The limiter of those runs forgave some CPU time. The final form (da36e133) ran only on a busy machine, once each, without regrouping:

| Fault | Load, of the peak | p99, ms | |
|---|--:|--:|---|
| Stutter | about 30% | 32 | One move, within 5 s |
| Stutter | 50% | 252 | The same. With the fault 9 s after the measurement of the peak, 826. |
| Stutter | 65% | 2,553 | The receiver is overloaded. No failed attempt. |
| Stutter, 24 partitions | 65% | 651 | 77 just after the fault; one false alarm before it |
| Freeze | 50% | 85 | The slowest batch took 3.2 s |
| One group at a third of its CPU time | 65% | 5,638 | 95% of the goodput, where the group has 25%. An older build had 84%. |
| A zone stopped for a minute | 65% | 2,095 | Full goodput and 12 failed attempts, against 6,456 in the older build. p99 524 in the first 40 s after it, and 77 in the next. |

## Left open

- **The target of 150 ms is missed from about half of the peak.** A whole leadership adds about 45% to its receiver. Two partitions a collector halve that, but [cost 9 points of each machine](slow-collectors.md#options). Making the receiver a standby in its other groups might save 10%. [Logging a batch where it arrives](local-log.md) would spread the load evenly. [Spare collectors](spare-collectors.md) were built instead.
- A controller without the collector role has no probes, so its stutter is not found.
- A new controller leader forgets the hold times.
- The move of a log replica off a late group has only a model test. Nothing here has run on separate machines, where heartbeats are up to 4 s apart.

## Overlapping groups

Placement preferred existing peers, which made closed groups of three collectors with three partitions. Three slow nodes of one group had no outlet. A log now prefers nodes that share no log yet. A collector has up to 6 log peers instead of 2, and at most 16 peers in all, as before. Two simultaneous losses now take one quorum three times as often, where they took three quorums at once. Existing clusters keep their groups. There, and wherever no replica can take over, the log replica of a leader that has been late for 16 s moves to another node. That copies its idempotency table, so it is the last resort.

The primary follower of a [standby](../measurements/stock-traffic.md#the-standby) was the next by node ID, which is even only in a closed group. Collectors that are the primary of no log, so that others have two:

| Collectors, zones | By node ID | By position in the map | By zone, then ID (kept) |
|---|--:|--:|--:|
| 54, 3 | 12 | 2 | 0 |
| 598, 3 | 79 | 4 | 4 |
| 100, none | 22 | 22 | 22 |
| 100, 5 | 23 | 27 | 33 |

So only three zones are even. An exact orientation of the graph was not built: a primary that stalls for 50 ms already swaps with the standby, which would undo it.
