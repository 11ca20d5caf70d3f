# Finding a late leader by its real appends

## Problem

A collector that was paused for 0.7 s of every second kept its partition, and the p99 through the other nodes stayed at 650 to 700 ms. The controller judged a collector only by [its own probes](slow-collectors.md#what-is-kept). Their interval was one second too, and each began when the last had ended. So they locked to the phase in which the process ran, and none saw a pause.

A node cannot time its own appends either. While it is paused they wait in its sockets, and each then looks fast from its arrival to its response.

## Design

| Question | Choice | Why |
|---|---|---|
| Who measures | The forwarder: a call is late above 100 ms and 4 times its running median over all leaders | The median absorbs a slow forwarder, slow disks everywhere and a general overload |
| Who decides | The controller, from the late calls of 8 s in each heartbeat | Among 600 collectors, one forwarder calls one leader every 8 s. Only the sum has enough samples. |
| What is late | A half second in which over 20% of a leader's calls are, plus twice the share of the other leaders | A decaying mean either misses a pause every 10 s, or acts on a single one |
| When to act | Two such half seconds, 1.5 to 60 s apart | One pause and its backlog move nothing; any period up to a minute is caught at its second or third pause |
| When to return | A minute after the last late half second or probe, doubled at each relapse | A node without leaderships gets no appends. The probes, now at random intervals, show whether it still stutters. A node that is only too slow for its load shows nothing, hence the doubling. |

A forwarder asks for an early heartbeat only when a leader is late for the second time.

**The receiver was chosen by a prediction,** which added 45% to its utilization and required under 90%. But utilization is not proportional to the load, because commits and wake-ups are shared by more batches as it rises: the cluster below is 60 to 65% busy at 45% of its capacity, and 86% at 70%. So nothing moved at the loads that matter. Now any replica below 90% may receive, and a mistake is undone: a receiver that is late for 10 s counts as overloaded, returns the leadership, and keeps that partition from trying its third replica for 3 minutes. It does not return it to a node whose probes are late without any leadership. That replaces the rule which suspended all moves on a shared host for 3 minutes.

Utilization now covers only the CPUs that the process may use. On a shared host above 90%, late appends are ignored: at saturation the backlog gathers at one leader by chance, and would follow the leadership.

## Overlapping groups

Placement preferred existing peers, which made closed groups of three collectors with three partitions. Three slow nodes of one group had no outlet. A log now prefers nodes that share no log yet. A collector has up to 6 log peers instead of 2, and at most 16 peers in all, as before. Two simultaneous losses now take one quorum three times as often, where they took three quorums at once. Existing clusters keep their groups. There, and wherever no replica can take over, the log replica of a leader that has been late for 20 s moves to another node. That copies its idempotency table, so it is the last resort.

The primary follower of a [standby](stock-traffic.md#the-standby) was the next by node ID, which is even only in a closed group. Collectors that are the primary of no log, so that others have two:

| Collectors, zones | By node ID | By position in the map | By zone, then ID (kept) |
|---|--:|--:|--:|
| 54, 3 | 12 | 2 | 0 |
| 598, 3 | 79 | 4 | 4 |
| 100, none | 22 | 22 | 22 |
| 100, 5 | 23 | 27 | 33 |

So only three zones are even. An exact orientation of the graph was not built: a primary that stalls for 50 ms already swaps with the standby, which would undo it.
