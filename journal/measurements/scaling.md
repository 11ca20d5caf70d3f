# Scaling

The bottlenecks, in the order found. Unless stated, each figure is one run on one-core virtual machines whose network is a tunnel on the same core. [The figures before regrouping](earlier-figures.md#scaling) have the results; the comparisons below were not repeated three times.

## 1. Controller CPU grows with the nodes

With 250 node processes on one machine, the idle controller leader used 14.5% of a core: 0.58 ms for each node and second, a quarter of it decoding JSON. The benchmark had predicted 0.04 ms, without system calls and with warm caches. Early heartbeats could double the rate, which is over one core at 1,000 nodes.

A binary heartbeat would save at most that quarter, so it was not built. The nodes now share a budget of 500 heartbeats a second (`03b1486`). At 256 machines the leader's process used 21%. That was not enough: see section 11.

100 processes on one machine idled at 2.9% of a core, 33 MiB and 32 sockets each. 250 under light load saturated the shared disk with fsyncs and lost leaders, which says nothing about machines.

## 2. The generators

We expected 700,000 records/s a generator. At 220,000 they were saturated, mostly by the tunnel, and their backlog showed as a median acknowledgement of 1.9 s. Gzip moves work off the tunnel, but at its default level it kept a generator 45% busy at 60,000 records/s. At the fastest level (`93f12ef`) that is 43% at 72,000, a smaller gain than expected. At 140,000, several of 43 still fell seconds behind.

## 3. The acknowledgement tail: wrong guesses

Our guess was Go's scheduler: with one P, a segment build holds it for 10 ms at each hop of a request. Four clusters of 24 nodes ran side by side at 660,000 records/s:

| Variant | p50 ms | p99 ms | p99.9 ms | Median trace lookup |
|---|--:|--:|--:|--:|
| Every node is collector and storage | 36 | 150 | 219 | 81 ms |
| The same, `GOMAXPROCS=4` | 33 | 180 | 332 | 55 ms |
| The same, with builds, merges and long scans on threads at nice 10 | 33 | 176 | 353 | 33 ms |
| 15 collectors and 5 storage nodes | 32 | 136 | 191 | 17 ms |

Neither scheduler change helped, and both were dropped. Separate roles were kept. The machines differ between the variants, which may explain differences of this size.

Two clusters of 100 nodes then compared the commit delay for 10 minutes:

| `commit_delay` | p50 ms | p99 ms | Collectors busy |
|---|--:|--:|--:|
| 25 ms | 31 | 116 | 58% |
| 8 ms | 21 | 126 | 65% |

The delay sets the median and not the tail, so the default stays. Sections 7 and 8 have the causes.

## 4. Hedged queries multiplied an overload

After a run on 256 nodes, 43 generators each counted their records at once, and none had an answer after three minutes. One storage node was running 822 scans. A scan that waited for the node's one worker reported no progress, so its caller asked the other replica, then the spill, and the first tier asked again around the second.

A queued scan now reports the progress of the scans ahead of it, and a node duplicates at most 4 calls at a time (`78ea954`). The 43 concurrent counts were not repeated, because the generators stopped counting on their own in the same step; one grouped count checks them all in 0.7 s. So the gain is not measured. Scans still share a node equally, and enough of them all miss the 30 s timeout together. Admitting a few at a time would fix that.

## 5. Spill merges, then a retry storm

120 nodes took 3.1M records/s. A collector and a storage node lost power and the controller leader was killed, each for 15 s. The controller had a new leader within 4 s, the restarted nodes were up within 6 s, and the erasures that they had blocked completed within 10 s of the restart.

Then the storage disks were limited to 1 MiB/s. After about 260 s every spill had a full fan-in, and all three log replicas merged the same rows: merging was 83% of the profile of a collector, at 1.1 to 1.9 GB resident. Four collectors lost power at 223 GB, and the spill peaked at 251 GB.

Seven partitions on eight nodes never recovered under load. Placement favors existing peers, so those nodes could only hand their partitions to each other. Each generator's 1,024 batches in flight ended up retrying there, each timeout opened a new TLS connection (3,700 on one node, 31,000 failed handshakes in the logs), and Raft heartbeats were lost. The overload was still there 220 s after the generators had stopped starting batches, and ended when we paused them. The spill then drained and all erasures completed. `verify` found no wrong answer, and one liveness violation: an export was not ready. The generators' reports, with the latencies of the three failures, were lost, because their final counts never finished.

Two changes (`269b11d`), measured only together:

- A spill merges only from 8 times the fan-in, 34 minutes of cuts. That postpones the cost. A longer stall still merges three times, and has not been tested.
- The sender limits its attempts at a partition that fails, like TCP's congestion window. Stock OTLP clients have only their own backoff, and a forwarding node has no such limit.

The repeat reached 144 GB, held 3.1M records/s throughout, and had no failed attempt from a minute after the limit was lifted.

## 6. Storage CPU

The first minute showed storage nodes 24 to 29% busy, so the 100-node run got only 18. That was before any merge. Over 10 minutes they were 77% busy, with 50 GB of merges pending, a grouped count every 30 s over a growing store, and exports. Ingest did not suffer, but erasures took up to 31 s, exports minutes, and counts of a billion spans passed the 30 s timeout even on the idle cluster. A run must outlast the first merges to say anything about storage.

The fixes have files of their own: [counts and rare services from an index](../decisions/count-index.md), [erasures that pass a running merge](../decisions/merges-under-erasure.md), and [exports that scan all nodes at once](../decisions/export-speed.md).

## 7. The acknowledgement tail on 18 nodes

Section 3 had tried remedies without looking. This time we took execution traces of the collectors, the CPU time of each thread, and the gaps that a real-time process saw. They showed three causes.

- **Bursts.** Every 2 s a leader spends about 70 ms of CPU on a build and then sends the segment twice. On top of 45% of steady load, that saturates the core for up to 300 ms.
- **Go's monitor thread**, which no profile shows, took 1.3 s of every 20 s, a fifth of the process. It woke 2,700 times a second, because it polls at 20 µs after each system call, and each wake-up leaves the virtual machine.
- **One slow machine.** The collectors were 38 to 75% busy with equal work. One leader among 77 has 1.3% of the batches, so it alone sets the p99.

12 collectors at 600,000 records/s, on the same machines, one run of 27 s each:

| Change | p50 ms | p99 ms | p99.9 ms | Process CPU of a collector |
|---|--:|--:|--:|--:|
| None | 32 | 145 | 413 | 37.8% |
| Only a timer slack of 1 ms, with 2 Ps | 30 | 92 | 145 | 31.8% |
| Only builds and transfers paced at 6 MiB/s | 33 | 112 | 360 | 39.3% |
| Only the sender's choice between two ingest IDs | 31 | 119 | 191 | 37.3% |
| **All three** | 30 | **69** | 112 | 32.1% |
| All three, with a slack of 5 ms and 4 Ps | 31 | 67 | 107 | 30.7% |

The last row gains too little for a slack that would delay every timer by 5 ms.

What failed:

- `cut_interval: 300ms`, to make the bursts smaller. The fixed cost of a cut pushed the slowest machine over its capacity, and the p99 was 5.4 s.
- **Moving leadership off the slow node**, which the controller did in that run. With one partition a node, it doubles the load of a neighbor, which then falls behind too. Moving slots by weight would copy a month of idempotency records. So the sender steers instead: the ID of a new batch is free, and it selects the partition. A stock client cannot do that.
- Our first three series. The script that waited for each variant polled `date`, which took up to 30% of each machine and less for each later variant.

## 8. The same tail on 100 nodes

With those changes 90 nodes still had a p99 of 247 ms, at 52,000 records/s a collector. The traces had stalls of 20 to 55 ms that all ended on a 100 ms grid, which looks like the host's CPU quota: it also pays for the network of the guest. A collector moves 308 bytes a record (40 in, 90 each way for Raft, 88 of segments), which we estimate at half of its core. A write and fdatasync of 64 KiB took only 0.21 ms, and 0.16 ms after `fallocate`, which would save 0.7% and was not built.

The p99 of each single second then gave it away: it alternated between 75 and 200 ms. All partitions got their first batch in the same instant and so cut together for ever: all three replicas of a log, and all guests of a host. Cut intervals are now random, and the pacing spreads a segment of any size over 1.1 s (`300a568`). These two were measured only together, and along with more collectors and generators; the series that was to separate them ended its generators before they had written their reports.

## 9. Queries that never recovered from a stall

100 nodes (`54b7c44`) spilled 216 GB, lost four collectors, and drained in 215 s, all at 3.1M records/s. Followers now [copy the leader's segment](ack-tail.md), and no partition was overloaded.

But the clients had kept retrying about 20 grouped counts and 60 lookups since the stall, and five minutes after the end of the load these still had no answer. Each count reserved memory as its answers came in, all ran out halfway, and all were retried: 4,305 of 5,310 counts failed on one query node. `verify` found no wrong answer, and one liveness violation: its exports were not ready. Once the retries were stopped, the same count took 1.2 s.

A node now coordinates 4 scans and 16 lookups a core, in order, and refuses others before their fan-out (`c15c5f9`). The repeat had no violation, and every retried query was answered.

## 10. A request for a tombstone that did not exist

The storage nodes logged "fetching tombstones keeps failing" 500 times in 7 minutes. A merge that waited for its peer watched for rule changes by waiting for the next ledger sequence, which also asks the node to fetch it. The fetch loop backed off for up to 3 s, and the next real erasure waited behind that, and every query behind the erasure. After `11e3d7b` the lookup p99 was 346 ms on 80 nodes, against 1,824 ms on 100 before.

One attempt at the 10-minute run ended early: a collector's machine vanished after two minutes, for a cause that we could not learn, and erasures were blocked, as they must be. No other collector had passed 455 MiB.

## 11. The controllers at 752 nodes

We went from 100 nodes to 752, trusting the earlier 50 s at 256, in which the leader's machine was already 43% busy. That was the mistake: a run of 300 nodes with a controller failover would have been far cheaper. We had also watched the leader's process, but it was a fifth of the machine; the network path took the rest.

| Attempt | What happened | Change |
|---|---|---|
| 1 | No leader lasted: 25 terms in 3 minutes, with all three controllers saturated. Each node retried each call on every controller at least every 400 ms, and pinged every 250 ms while it had no answer. Each new leader sent all 555 partition leaders to every node. | Retries are spaced by the size of the cluster, a silent connection gets one ping, only unexpected leaders are hinted, and heartbeats are limited to 250 a second (`e285715`). |
| 2 | The cluster formed in about 65 s and terms lasted minutes. Then the leader was saturated again, and sent 1.5 GB. Each of the 247 generators read the cluster status before it began, and retried when that timed out. | A generator with `--skip-usage` does not read it. We took this for the whole cause, wrongly. |
| 3 | On the same cluster, ingest held 20.0M records/s for 225 s, while the leader stayed saturated. Late heartbeats made nodes look down. That moved replicas, and both went to every node as hints and map deltas, which made the heartbeats later. A deposed leader was still working through its queue three minutes later, at 1.5 GB. | Those answers and the cluster status are each limited to 1 MiB/s, placement pauses while the first limit is in use, and a node is down after three intervals (`2b279fa`). |

The last change went to the three controllers of the running cluster. 13 s after their restart the status answered at each poll; after 38 s every node was up, except one whose machine had vanished; and the controllers were 51 to 56% busy. But the generators had finished within seconds of that restart, so this does not show that the change is enough. The changes of each row were not measured apart.

Ingest never depended on the controllers, as designed. Reads failed closed, no erasure was reported completed, and the generators saw no wrong answer to a batch or a retry. `verify` could not finish, and the planned node failures did not take place in a healthy cluster.

## 12. The controllers at 1,000 nodes

Section 11 had bounded the heartbeats without counting the other calls. At 752 nodes the leader served 250 heartbeats a second, but also 150 polls of the token revocations, each with a Raft ReadIndex, and 250 tombstone fetches. Only the first did not grow with the cluster, and the last also grows with the erasure rate.

| Option | Verdict |
|---|---|
| Poll revocations less often | 100 s at 1,000 nodes for a revoked token. Kept only as the fallback for a node whose heartbeats stall. |
| Announce the revocation version in the heartbeat's answer | Chosen. It is also faster in small clusters: 1 s instead of 5. |
| Put new tombstones in the heartbeat's answer | Not built. A query needs them on every storage node at once, up to 4 s before the heartbeat, so the burst of fetches would stay. |
| Refuse fetches beyond a rate | Not built. A refusal costs the network path as much as an answer, and fails the query. |
| Fetch every erasure through the tree of the backlogs | Chosen, with 16 children and a timeout of 250 ms, since queries wait for it. 32 would save a level at 1,000 nodes, but double the leader's calls. |

The paced retries of section 11 had also applied to queries, which at 1,000 nodes would sleep 5 s of their 6 s timeout after a failover. Now only the calls that every node makes are paced.

A rehearsal need not have 1,000 machines: the controllers got their own, and 995 nodes shared ten large ones. That cost 28 core-hours for three clusters, against about 350 for one on 1,000 machines. We should have done it before section 11. One run of 30 s each; the tree and the announcement were not measured apart:

| 1,000 nodes | Before (`e857a9d`) | After |
|---|--:|--:|
| 0.33 erasures/s: leader's process / machine | 24 / 64% | 10 / 20% |
| 20 erasures/s: leader's process / machine | 34 / 98% | 33 / 60% |
| 20 erasures/s: erasure p99 | 17.1 s | 8.2 s |
| 20 erasures/s: median lookup | 319 ms | 88 ms |

The host took 12 and 28 points of the two machine figures before, and 0 and 3 after, so they overstate the gain. The run at 20 erasures/s after the change had another machine as its leader.

**The bound of 1 MiB/s was the next bottleneck.** A map has tens of kilobytes, and while any node waited for one, every heartbeat was refused. No node then heard of erasures, and each took the refusal as a reason to try both followers. The leader was only 25 to 30% busy. Now such an answer only omits the map, and the bound is 4 MiB/s (`409b0a9`); these two were also measured together. That build was the same change before a rebase, so it lacked the [backfill](../decisions/backfill.md) and receipt changes that precede it in the history.

| | Before (`edc63bc`) | After |
|---|--:|--:|
| 1,000 nodes form a cluster | about 115 s | 42 s |
| 299 restarted nodes are up | over 57 s | 28 s |
| The quieter follower's machine meanwhile | 20 to 47% | 3 to 4% |

Formation now saturates the leader for about 10 s, so the bound should not rise further on one core.

Two exports of that run had 2 and 3 rows instead of 15,000, and a count of their time range agreed. The total counts were exact, and the batches had been acknowledged at the usual rate. The generator gives a whole window of batches one event time, and now and then an old one; at 5,000 records/s a window lasts seconds.

## 13. 400 machines

The 100-node layout, multiplied by 2.6, took 8.1M records/s with four failures and found no new bottleneck. Collectors were as busy as at 100 nodes, and the acknowledgement p99 was the same.

- The worst 30 s had a p99 of 119 ms. They were the last, in which we also listed the sockets of every node; we did not separate that from other causes.
- 71 nodes logged one failed heartbeat at the failover. The status polls, 4 s apart, showed no node as down but the failed ones.
- The query node that ran the exports was saturated throughout, as at every size.

A second run on 1,000 machines was beyond our budget of machine time. What it could still find is what needs both the node count and the load, such as the cost of 1,000 tunnel peers on a controller.

## Growth

`TestGrowthDrainAndRollingRestartUnderLoad` grows 3 nodes to 12 and 6 partitions to 12 under load. It passed all five runs without a change to the product. Three logged runs were balanced after 12 to 16 s.
