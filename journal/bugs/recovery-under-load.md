# Recovery from faults at 70% of the peak rate

## Method

3 controllers, a query node, 12 collectors and 6 storage nodes ran as one-core processes in three zones, with default settings. CPU cgroups gave a collector 10% of a core and a storage node 25%. The stall had 36 collectors at 8% and 18 storage nodes at 22%. Each node had its own peer address and `/proc/stat`. Other programs kept the load average of the 32 cores between 10 and 300, so the times are rough, and the capacity varied within a run.

The last 60 s of a closed loop of 95 s measured the peak, with the first rounds. `tombline-load services` then offered 70% of it over gRPC with gzip, with 2,048 batches in flight, an erasure every 4 s and a lookup a second. It retried each request for 12 minutes, and verified the counts at the end. The fault began after 45 s. The load continued for 150 s after its end, or 330 s after the stall.

| Fault | How |
|---|---|
| Zone cut | A packet filter cut one zone off from the others and the senders for 60 s. |
| Controller leader | Killed, and attested as destroyed after 60 s. Until then it blocks erasures, as any node that is down. |
| Full disk | The disks of a collector and a storage node were filled every second for 60 s. |
| Stall | All storage nodes were paused. After 260 s all collectors were killed and restarted. Storage then resumed over 18 s. |

## Results

One run each, at f2c26e1 and for the stall at cb6e8c6. Times after the fault count from its end.

| | Zone cut | Controller leader | Full disk | Stall |
|---|--:|--:|--:|--:|
| Nodes | 22 | 22 | 22 | 58 |
| Peak records/s | 206,262 | 202,445 | 190,631 | 394,899 |
| Offered records/s | 144,383 | 141,711 | 133,441 | 276,429 |
| Records, all counts exact | 36,751,909 | 36,142,871 | 34,198,227 | 181,610,619 |
| Stored over offered, first minute after the fault | 117% | 100% | 103% | 107% |
| The same, last minute of the load | 105% | 100% | 101% | 99% |
| Refusals end, s after the fault | 118 | none | 45 | under 170 |
| Last failed read, s after the fault | none | none | none | 115 |
| Erasures, all completed | 63 | 64 | 64 | 164 |
| Slowest erasure, s | 82 | 71 | 69 | 416 |
| GB that await a round: before, highest, at the end of the load | 0.8, 1.3, 1.0 | 0.8, 1.1, 1.1 | 0.7, 1.1, 0.9 | 1.6, 12.2, 1.8 |
| Cores of the collectors after the fault, and their quota | 1.2 of 1.2 | 1.2 of 1.2 | 1.2 of 1.2 | 2.8 of 2.9 |
| The same for storage | 0.9 of 1.5 | 0.8 of 1.5 | 0.7 of 1.5 | 3.0 of 4.0 |

No node exceeded 618 MiB. The collectors use their whole quota at 70% as they do at the peak, so that figure shows no spare capacity. After the zone cut, the oldest open erasure was still 35 to 63 s old in the last minute, against under 15 s before.

## The stall

The stalled erasures had completed 138 s after the fault. **The slowest still takes over 5 minutes,** because the fault lasts 280 s, and discovery then waits for storage to take the spill. After 160 s without a refusal, 32 attempts were refused in the last seconds of the load. That was not examined.

At ae226a6, refusals and the backlog of the rounds had lasted until the load ended. Single runs separate two causes:

| Code | CPU of a storage node | Offered records/s | Refusals end, s | Failed reads end, s | Backlog at the end, GB | Counts |
|---|--:|--:|--:|--:|--:|---|
| ae226a6 | 15% | 237,895 | not under load | 228 | 8.3 | exact |
| 79e4873 | 15% | 251,850 | not under load | about 290 | 10.9 | stopped before the check |
| 79e4873 | 22% | 257,239 | not under load | 166 | 1.5 | exact |
| With the backoff | 22% | 229,297 | 183 | 182 | 3.3, falling | exact |
| cb6e8c6 | 22% | 276,429 | under 170 | 115 | 1.8 | exact |

- **The refusals were the system's:** [refused batches kept one leader overloaded](refusals-keep-a-leader-overloaded.md).
- **The backlog was the load's.** We had taken the peak of ingest for that of the cluster. At 15%, storage used about 90% of its quota to regroup what arrived. The host also took a third of the CPU time at the end of the second run, and at most 11% in the later ones.
- The fourth run showed [needless replicas after an election](replacements-after-a-storage-stall.md#after-an-election). The fifth had the same handover, and none.

Another run at cb6e8c6 does not count: storage resumed after about 170 s, probably on a `SIGCONT` when the harness lost its parent. Its counts were exact.

| Earlier run on 58 nodes | Result |
|---|---|
| c677de3, with an experimental sizing of rounds | Not verified. An erasure passed the generator's timeout, then 5 minutes, behind a new storage replica. That timeout left only 22 s after the fault, so today's code would miss it too. |
| Half of [the fix of the replacements](replacements-after-a-storage-stall.md) | Exact counts, with 16 needless replicas. Ingest fell to 37% for a minute, and reads still failed at the end of the load. The load average was 40 to 100. |
| All of it | Exact counts and no new replica. The last refusal and the last failed read came 154 s after the fault. The load average was about 30, so the two runs are no clean comparison. |

## Other reported stalls

| Report | Today |
|---|---|
| Rounds stop with disks too small for the retention | They wait for space, as they must. Three disks held about half of a retention of 10 minutes, and two thirds of one of 5 minutes. In 25 and 10 minutes at 25,000 records/s, no batch was refused, the counts were exact, 3 of 633 read attempts failed, and the slowest erasure took 45 s. `health` was `degraded`. After the second load fell to 4,000 records/s, the backlog was gone and `health` was `safe` within 215 s. |
| A Raft snapshot fails when the leader drops its spill | [Fixed](snapshot-after-a-drop.md). |
| Queries get 503 while both storage replicas are slow | They [wait for a short stall](reads-during-a-storage-stall.md). Beyond that no complete answer exists, because storage may hold a record of any event time. With storage paused, 132 partitions and 300 clients that retried complete counts, 50 of 50 partial counts had the whole spill within about 3 s. |
| After a rule change, lookups time out and erasures wait | On the 22 nodes under load, the scan for a new alias took 7 s, no read failed, and the slowest lookup took 4.5 s. That time [grows with the store](../decisions/backfill.md#what-is-left): a right answer has to read what no index covers yet. |
| Saturated controllers stopped reads and erasures at 752 nodes | Their load [is bounded](../measurements/scaling.md#12-the-controllers-at-1000-nodes) since. On the 22 nodes, the controllers got 1% of a core for 60 s, and then 15%. Reads failed only during that minute, erasures had caught up 30 s after it, and the counts were exact. Hundreds of loaded nodes have not run again. |

In the second run with small disks, two disks were completely full for 30 s, although they had a reserve of 20 MB. Probably their replicas pulled the backlog into tmpfs faster than the free space is measured. From reading: a storage replica rewrites the link rows of an expired segment, which [needed free space](expiry-on-a-full-disk.md).

An acknowledgement p99 of 7.2 s at 632,000 records/s was not examined again.
