# One-core machines, after credits, delegates and rounds as tasks

Every figure is one run on virtual machines that share their hosts. Their speeds differ by up to a factor of 2, and their network passes through a tunnel on the machine's own core. `scripts/measure-fleet` starts the nodes and the load.

## Questions, written before each cluster

Processes on one machine have no tunnel, no stolen time, no disk of their own and no silent loss.

| Cluster | Question |
|---|---|
| 34 nodes, a third of the target | Which rate does a one-core collector, and a storage node, hold with a p99 of 100 ms and erased senders? What does the machine spend outside the process, and does that follow bytes or messages? That decides [one copy fewer](../decisions/first-stage.md), [logging a batch where it arrives](../decisions/local-log.md) and merging on both holders. What do a silent loss and a cut zone cost? |
| 260 nodes, the fewest with 100 storage nodes | 297 machines collapsed at 6M records/s before credits. Do they hold now? Do rounds keep up among 100 storage nodes with stolen time, and what does a silent loss each minute cost them ([the six questions](../decisions/round-tasks.md#questions-that-only-separate-machines-can-answer))? Does all-to-all forwarding raise the cost of a collector? The main load has no erased senders, because their bottleneck is known and would hide the others. |
| 100 nodes, the size of the target | Which rate do they hold with erased senders, with spare collectors, aligned commits and a tree of delegates? Is it 3.1M records/s, and which role limits it? |
| 260 nodes again, the share of 300 machines | Do the controllers hold the late links of 6M records/s, which collapsed them at 3.6M? Do handovers by predicted load end the waits of seconds? Both decide whether 1,000 machines are worth starting. |
| 300 machines, generators among them | With overlapping searches for late links, passes that skip the queue, and handovers only off saturated nodes: do they hold 6M records/s with erased senders, reads, erasures and losses? One machine showed each fix with the late links of 20M records/s, but not their sum among 280 nodes with stolen time. Does shedding connections shorten the p99 of senders behind a balancer? This is the condition for starting 1,000. |
| 300 machines again, with the final code | The first run held 6M records/s only behind a balancer, without reads and losses, and with a p99 of seconds. Do fewer handovers, fewer calls to a slow controller leader and 19 query nodes as delegates hold it for five minutes with reads, erasures and a loss each minute? Which p99 do they have at Torvik's 3.1M? |
| The same, with four cores for each controller | The leader's core was saturated at both rates, on two machines in turn, and its profile is flat. Is it the bottleneck, so that larger controllers are the remedy that the manual should give, or does another limit follow at once? Only the controllers change. |

The load is that of the manual: stock gRPC senders with gzip, TLS, 5% retries and 0.25% erased senders. One more machine files Torvik's erasures, reads, exports, runs `verify`, and runs 100 phones that buffer to disk. Retention is 8 minutes, so a window lasts 48 s, and `link_horizon` is 3 minutes. A mock `machine_check` confirms the machines that the test has destroyed.

## 34 nodes at 600,000 records/s

46804bc4 on 3 controllers, 1 query node, 18 collectors and 12 storage nodes, for 420 s. Counts were exact for 262 million records and points, and `verify` and the phones found no violation. Only this one rate ran: known bugs were still being fixed, so the search for the peak was left to a later build.

| Event | At, s | Ack p99 of each 10 s, ms |
|---|--:|---|
| None | 20 to 110 | 77 to 90, and once 126 |
| Two of the three generators lose half a core to their hosts | 110 to 150 | 136 to 719. I first blamed the stolen time of three collectors, which does not coincide with it. |
| A collector is destroyed | 150 | 242, then 10,213, which is the timeout of the senders that had chosen it, then 101 |
| A storage node is destroyed | 200 | 121, then 69 to 85 |
| The zone of the controller leader is cut off, also from the senders | 270 to 330 | Up to 30,349. The full rate is back after 10 s, and the backlog is gone before the heal. |
| Healed | 340 to 420 | 92 to 237, while storage replicas move back |

So the collapse after a zone cut, which 185 nodes had, is gone at this size. Erasures took 42 s at the median and up to 87 s, and the first ones 70 s without any fault. Records were queryable within 9.4 s. No read failed.

### Where the time goes

Before the faults, in percent of the core:

| Role | Records/s | Machine busy | Process | Peer writes/s | Peer MB/s, sent + received |
|---|--:|--:|--:|--:|--:|
| Collector | 33,000 | 45 | 20 | 524 | 7.0 + 3.6, and 2 from the senders |
| Storage | 50,000 | 45 | 25 | 160 | 5.9 + 14.3 |
| Query node, which was the delegate for markers | | 52 | 22 | 1,065 | 0.7 + 0.4 |
| Controller leader | | 50 | 24 | 888 | 1.3 + 0.6 |

The last two rows move almost no bytes, and give about 0.13 ms outside the process for each write, and as much for each read. What remains in the first two rows is then about 5 ns a byte at each end. That is a fit to four points, not a measurement of either cost.

**The guess of 47 ns a byte was wrong.** Messages cost more than bytes on a collector. At about 10 ns for both ends, one copy fewer saves 2% and not 9%, and merging on both holders only breaks even.

**Two of three batches have a late link.** Each collector made 49 calls a second to the one delegate, which 18 collectors kept half busy. One delegate for each 128 nodes would saturate at about 35 collectors. No run on one machine had shown that, because a call costs a tenth there.

## 260 nodes

98735e3e on 3 controllers, 2 query nodes, 150 collectors and 105 storage nodes, with 16 generators of four cores. The generators were half busy and lost up to 2.5 cores to their hosts, which is in the latencies.

| Load | Stored | Ack p50, p99 | Result |
|---|--:|---|---|
| 6M records/s without erased senders, and three machines destroyed | 6.0M/s for 180 s | 37 ms, 11 s | No collapse. One partition refused batches until the senders' timeout of 3 minutes ended 13 of the 16 generators, so counts could not be compared. `verify` and the phones found no violation. |
| 3.6M without erased senders, 75 s | 3.6M/s | 30 ms, 252 ms | |
| 3.6M with erased senders, 45 s | **Nearly nothing after 6 s** | | **Collapse of the controllers** |

### A tenth of the machines are slow for minutes

At 6M the median collector was 57% busy, and 12 of 150 were at 90% or more, with 23 to 62% stolen. One led its partition at 100% for 200 s while the controller knew it as delayed. Its best follower was 55% busy: too busy to take a leadership, and idle enough to prevent the move of the replica. Two rules with different thresholds left that gap. The first run was too small to have such a machine.

### Rounds

They kept up: 6.1M rows/s, with storage 64 to 70% busy and 1 GB of memory. To the [six questions](../decisions/round-tasks.md#questions-that-only-separate-machines-can-answer):

| Question | Answer |
|---|---|
| Which phase waits? | None stands out. A round takes 16 s: build 34%, split 20%, scan 14%, join 13%, collect 12%, plan 6%. |
| Is twice the median right? | 16 rounds moved 372 tasks and duplicated 147, of about 6,500 builds and joins. That costs little. |
| Does a silent loss cost only its share? | Three losses, two of them storage nodes, failed 2 rounds and repeated 1 exchange. So not yet. |
| Do two rounds fit 4 GiB? | Yes. The highest anonymous memory was 978 MiB. |
| Does the driver stay within half a core? | The controller leader does not: its machine was 77% busy, and its process 29%. The driver made 150 calls a second. |

The leader also served 250 heartbeats a second, whose JSON was a fifth of its profile, and about 350 reads of the ledger head from storage nodes. Its planner took 11%. Erasures took 66 s at the median and up to 117 s.

### Late links collapse the controllers

The two delegates could not serve 150 collectors. A node whose delegate took over 250 ms called the leader itself, which made the leader slower, so that every delegate missed that timeout. Within seconds all three controllers were at 100% with up to 900 MB, and lost their leader. Heartbeats failed, and 109 leaderships and 25 storage replicas moved. Two of three batches wait for the controllers, so ingest stopped. It recovered when the senders gave up.

The fallback was written for a failed delegate. It also fires for a slow leader, and then multiplies the load on it.

## 100 nodes

ee816d5d on 3 controllers, 1 query node, 56 collectors with 48 partitions, and 40 storage nodes, with erased senders. It has spare collectors, aligned commits, a tree of delegates, and no timeout towards a delegate that is alive. The hosts were busier than before: 14 collectors passed 88%, and single machines lost up to 74% of their time.

| Offered | Stored | Ack p50, p99 | Median collector, storage node, controller leader: busy | |
|---|--:|---|---|---|
| 1.2M/s, 75 s | 1.2M/s | 83 ms, 262 ms | 45, 27, 48% | |
| 2M/s, 170 s, with erasures, reads, exports and phones | 2.0M/s | 92 ms, 2.9 s | 57, 63, 55% | Exact counts for 360 million; no violation; erasures within 56 s |
| 3.1M/s, 70 s | 2.9M/s | 156 ms, 11 s | 77, 45, 49% | One partition refused batches until the senders' timeout of 60 s. Rounds moved 1.8M rows/s in one sample of 30 s. |

**The target of 3.1M records/s on 100 nodes with a p99 of 100 ms is missed, and no rate met that p99.** Storage would need about 55 nodes, and the collectors that lead about 75 to be 55% busy.

- **The collapse is gone.** The controller leader is half busy at every rate.
- **The tree costs 50 ms at the median.** A batch waits for its commit, then for the cycle of each of two delegates, then for that of the leader. The only upper delegate had a quarter of its time stolen.
- **The spares are the slow machines.** A collector that has lost its leadership becomes a spare, and a later chain of handovers ends there. Six were 70 to 90% busy without a leadership, got one, and were then near 100% for 30 to 45 s. Those leaders cause the waits of seconds. There were 96 handovers in 170 s.
- **A round-robin sender also meets the slowest receiver.** One collector in 56 is 1.8% of the requests, so the p99 is that of the slowest machine, whatever leads. On these machines, that may exclude 100 ms at any rate.

## 260 nodes with erased senders

c0f15498 on the same shape, with 129 partitions. It has handovers by predicted load, and delegates with up to four calls in flight. 6M records/s were offered for 270 s. A storage node was destroyed at 125 s and a collector at 165 s, and the controller leader was killed at 205 s.

| | Result |
|---|---|
| Stored | **5.0 to 5.6M/s for 105 s, and 4.2M/s over the run.** The senders fell 72 s behind, which is in their latencies: p50 1.6 s in the first 15 s. |
| Promises | Counts exact for 1.24 billion records and points; `verify` and the phones found no violation |
| Erasures | Up to 6 minutes. They completed after the load. |
| Reads | 250 of 447 attempts failed, and a count by service got no result for 3 minutes. Lookups took 2 s at the median. |
| Busy, median | Collectors 71 to 74%, storage 73% and then 86%, the two query nodes 80%, the controller leader 74 to 82% |
| Afterwards 3M/s for 60 s, on that backlog | All stored; ack p50 75 ms, p99 842 ms |

**The controllers no longer collapse, but 260 nodes do not hold 6M records/s with erased senders. So 1,000 machines were not started.** What the profiles and logs show, none of it yet confirmed by a change:

1. **Reads pay for the provisional entries.** On two storage nodes, 40% of the profile was scans, nearly all of them under `runWithoutProvisionalRows`, where a read looks up every provisional trace. Scrubs for link tombstones were another 20%. Storage was then too busy for discovery and rounds, which probably keeps more entries provisional. The second controller leader committed 2 rounds in a minute. This loop is the first thing to break.
2. **Handovers do not end.** There were 1,466 in 5.5 minutes, 11 for each partition, against 180 with the former rules. At this load no machine has room, and each move makes senders wait for credit: 27 calls of `partition.reserve` a second and collector, against 7.
3. **Witnesses fell back to calls.** A collector made 40 calls of `erasure.store_entries` a second, against 2.6 on 100 nodes. They should come with the response of the append.
4. **The upper delegates are the query nodes,** which also coordinate the reads, and had up to 1.5 GB of anonymous memory.

Without erased senders an earlier build stored 6.0M/s on this shape. The hosts differed too: the median collector lost 13% of its time, against 5%.

## 300 machines

Three clusters, with 16 generators of four cores and one prober. [Overlapping searches](../decisions/late-links-under-overload.md), [passes that skip the queue](../decisions/erasure-time-at-scale.md), [fewer handovers](../decisions/settling-handovers.md) and [shed connections](../decisions/shedding-connections.md) are new. `--routing balancer` dials a random collector whenever one closes a connection, as a TCP load balancer would. The rows differ in more than one change, so they give no change's own gain, except the last pair of clusters, which differ only in the controllers and in their hosts.

### 391902d4: 2 query nodes, 165 collectors, 113 storage nodes

| Load at 6M records/s | Stored | Ack p50, p99 | |
|---|--:|---|---|
| Round-robin, erased senders, reads and erasures, 120 s | 5.5M/s | 3.4 s, 18 s | 74 of 206 reads failed; erasures within 126 s; no violation |
| Balancer, no erased senders, 50 s | All | 49 ms, 1.4 s | 0.2 to 0.5 s after the first 20 s |
| Balancer, erased senders, no reads, 80 s | All | 160 ms, 2.6 s | |

Counts were not compared. The median collector was 62% busy, but the controller leader 88 to 94%, and it sent up to 24 MB/s.

### 6e405934: 19 query nodes, 160 collectors, 101 storage nodes

All with the balancer, erased senders, reads, erasures, exports and phones. Each 6M run follows its 3.1M run within seconds, and loses a collector, a storage node and the process of the controller leader.

| Cores of a controller | Offered | Stored | Ack p50, p99 | Erasures: median, longest | Reads failed | Leader: machine busy, process, in % of a core |
|--:|---|--:|---|---|---|---|
| 1 | 3.1M/s, 100 s | Fell behind | 367 ms, 8.5 s | 54 s, 74 s | 1 of 111 | 99, 31 |
| 1 | 6M/s, 300 s | 5.4M/s | 11 s, 23 s | 185 s, 318 s | 124 of 343 | 99, 42 |
| 4 | 3.1M/s, 100 s | All | 72 ms, 374 ms | 32 s, 40 s | 0 of 110 | 146, 47 |
| 4 | 6M/s, 270 s | All | 116 ms, 2.7 s | 92 s, 161 s | 21 of 318 | 288, 65 |

- **Promises.** The counts of both 6M runs are exact; those of the 3.1M runs were not compared. `verify` found no wrong answer. With one-core controllers it reported one `liveness` violation, an export that was not ready after five minutes, and the phones gave up on an erasure after three. The overload and the lost storage node both fall into that wait, and I did not separate them.
- **One core is too little for the leader of 283 nodes.** Two of three batches wait for it, so its queue is everybody's latency. I first blamed its host, and killed the leader 20 s into the 6M run instead of near its end. The next one saturated too. Its profile is flat: JSON 16%, searches 12%, reads of the ledger head 8%, writes to sockets 8%. The tunnel and stolen time take more than the process.
- **More query nodes did not help the leader.** The run before had 2, and one core held 6M there without reads. I have no run that separates the delegates from the reads and the hosts.
- **With four cores the rate holds, and the p99 does not.** At 3.1M it was 195 to 330 ms after the first 20 s, on collectors that were half busy; one generator had 56% of its time stolen, which counts as latency. At 6M about 4 of 160 collectors were saturated at any time, and leaderships moved 623 times, 4.5 for each partition. The model had predicted under 1.
- **Reads and erasures wait for searches.** 110,000 to 170,000 entries were provisional, which is 7 to 12 s of late links. Each search needs an answer from every partition leader, so also from the saturated ones.
- **A steady backlog is not shown.** One sample of 30 s had two rounds, with 2.5M rows/s. Storage nodes were 70% busy.

**300 one-core machines do not hold their share, so 1,000 were not started.** At 20M records/s the leader would have 3.3 times the late links and the nodes, and each search would meet about 13 saturated leaders. What to build next, in order:

1. Take the late links off the controller leader: shard the provisional entries, or search on the followers, which were under half busy.
2. Let a search end for each partition by itself.
3. Shed batches from a saturated partition, which needs a rule that a rollback cannot store a retry twice.
