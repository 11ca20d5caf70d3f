# Recovery from faults at 70% of the peak rate

## Method

3 controllers, a query node, 12 collectors and 6 storage nodes ran as one-core processes in three zones, with default settings. CPU cgroups gave a collector 10% of a core and a storage node 25%. The stall had 36 collectors at 8% and 18 storage nodes at 15%. Each node had its own peer address and `/proc/stat`. Other programs kept the load average of the 32 cores between 10 and 200, so the times are rough, and the capacity varied within a run.

A closed loop of 30 s measured the peak, before the first round. `tombline-load services` then offered 70% of it over gRPC with gzip, with 2,048 batches in flight, an erasure every 4 s and a lookup a second. It retried each request for 12 minutes, and verified the counts at the end. The fault began after 45 s. The load continued for 150 s after its end, or 330 s after the stall.

| Fault | How |
|---|---|
| Zone cut | A packet filter cut one zone off from the others and the senders for 60 s. |
| Controller leader | Killed, and attested as destroyed after 60 s. Until then it blocks erasures, as any node that is down. |
| Full disk | The disks of a collector and a storage node were filled every second for 60 s. |
| Stall | All storage nodes were paused. After 260 s all collectors were killed and restarted. Storage then resumed over 18 s. |

## Results

Commit ae226a6, one run each. Times after the fault count from its end.

| | Zone cut | Controller leader | Full disk | Stall |
|---|--:|--:|--:|--:|
| Nodes | 22 | 22 | 22 | 58 |
| Offered records/s | 125,639 | 148,094 | 155,065 | 237,895 |
| Records, all counts exact | 31,932,040 | 37,886,795 | 39,731,742 | 156,179,121 |
| Stored over offered, first minute after the fault | 115% | 101% | 109% | 94% |
| The same, last minute of the load | 99% | 100% | 96% | 102% |
| Last refused batch, s after the fault | 52 | none | 103 | 330 |
| Last failed read, s after the fault | 32 | none | none | 228 |
| Erasures, all completed | 64 | 64 | 63 | 164 |
| Slowest erasure, s | 75 | 68 | 84 | 412 |

No node exceeded 633 MiB. An earlier run of each of the first three faults also had exact counts, and stored 98 to 100% in its last minute.

## The stall

The spill of 8.6 GB drained in about 70 s, and the stalled erasures had completed 145 s after the fault. Recovery takes minutes, because it has only the spare capacity:

- Rounds took 323,000 rows a second while 262,000 arrived. **The backlog shrank, but had not gone when the load ended.**
- A lookup searches every segment of that backlog, and the generator retried all reads of the outage. 5 s of waiting for a query slot then failed most attempts.
- From 160 s on, the median acknowledgement was normal and the cluster stored the offered rate, while about 500 attempts a second were refused. One collector had led two partitions for a minute, and a retry can go only to its own partition. That this is the cause is an inference.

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
| After a rule change, lookups time out and erasures wait | On the 22 nodes under load, the scan for a new alias took 7 s, no read failed, and the slowest lookup took 4.5 s. That time [grows with the store](backfill.md#what-is-left): a right answer has to read what no index covers yet. |
| Saturated controllers stopped reads and erasures at 752 nodes | Their load [is bounded](scaling.md#12-the-controllers-at-1000-nodes) since. On the 22 nodes, the controllers got 1% of a core for 60 s, and then 15%. Reads failed only during that minute, erasures had caught up 30 s after it, and the counts were exact. Hundreds of loaded nodes have not run again. |

In the second run with small disks, two disks were completely full for 30 s, although they had a reserve of 20 MB. Probably their replicas pulled the backlog into tmpfs faster than the free space is measured. From reading: a storage replica rewrites the link rows of an expired segment, which [needed free space](expiry-on-a-full-disk.md).

An acknowledgement p99 of 7.2 s at 632,000 records/s was not examined again.
