# Keeping rounds ahead of ingest on separate machines

The first runs have 45 collectors and 26 storage nodes of one core each, three zones, and stock gRPC senders with gzip. Each figure is one run.

## Problem

At 1.5M records/s (e505108), rounds regrouped 1.4M of 1.65M rows a second while the storage processes used 22% of their cores. No test on one machine had shown that: there, all nodes are equally fast and a round is short.

## Four causes, in the order in which they appeared

| Cause | Evidence | Change |
|---|---|---|
| The size of a round halved after each slow one | The first three took 76 s together, on memory that the host had not backed yet. The size stayed at an eighth, because it grew only after a round under 7.5 s. | It follows the duration in proportion, toward 12 s. |
| Each round waited for its own flush | About 4 s of each cycle of 10 s, by estimate: a cut, a paced build and the pull. | A round uses the oldest flush that started after its rows were logged. A flush waits for the next cut, because forced cuts align the builds of all partitions. |
| The lookahead was the whole backlog | With a backlog of minutes, the join streams were 19.7 GB beside 25.8 GB of slices. A backlog so made rounds slower, and grew. | It ends at that flush, or 30 s after the rows if that is later: 8.1 GB beside 23.9 GB. |
| Each phase lasts as long as its slowest node | One machine was at 100% and the others at 24 to 53%. It had a disk of twice the size, so twice the copies, merges and scans, and a busy host. | The driver measures the time that each node takes for a row, and picks sources and builders among the holders by that. A window has three row shards a node, so that one less is a small step for the others. |

The first two were measured only together: 52 MB/s of runs against 54 before, so nothing, where 66 were needed. I had expected them to suffice. That run had a flaw of its own: its large disks were shared with the system, reported 258 GB, and by my calculation got seven times the share of the others.

The last two were also measured together, with 1.6M records/s:

| | Before (8167a16) | After (a5d803f) |
|---|--:|--:|
| Regrouped 6 minutes after the start | 15.0 GB | 18.0 GB, beside scans that took 46% of the storage CPU |
| The same after 16 minutes | 29 GB, at 1.4M records/s from minute 7 on and with the load ended | 60 GB, which is all but the last minute or so |
| Machines busy: mean, and all but the extremes | 42%, 30 to 53% | 82%, 75 to 95% |

The scans were Loki and Prometheus reads of the history checker, two a second, which use no index.

## Overload and full disks

b61c62a ran 3.1M records/s with 10 million tombstones on 99 collectors, 54 storage nodes, 3 controllers and 2 query nodes, each with one core, 4 GiB and a disk of 8 GiB. Retention was 12 minutes. Storage was 81% busy, a third of that with scans, and rounds moved 110 of 133 MB/s. The logs are lost.

- After the controller leader lost power, no round committed again.
- After a zone was cut off for a minute, the disks reached 90%, erasures stayed blocked on `disk_full`, flushes timed out and ingest sagged.
- 20,000 phones that were to be erased at once never finished sending their first batches, so no erasure was filed. We first took that for a fault of erasures.

The local runs have 16 single-role processes in three zones, six storage nodes on one core, tmpfs disks and 200,000 to 230,000 records/s, on a shared machine at a load of 20 to 105. Each is one run. The faults are a zone paused for 70 s, a killed controller leader, and 20,000 erasures on a new key.

| Cause | Evidence | Change (8c7342e) |
|---|---|---|
| A replica without space never reached the next erasure entry | Reproduced | It passes the entries that the spill has acknowledged, as it did behind a corrupt segment. |
| A backlog took the space that its rounds needed, and whatever expiry freed | Reproduced | It stops at 2.5 minutes within a second reserve. A round takes a quarter of the spare bytes. Merges may use half of the reserve. |
| A round that left one holder nearly full was aborted | Reproduced | The window closes after its commit. |
| A round could end too close to the end of a lagging replica for a lookahead | From the code; the runs have that error | It ends 2 minutes earlier. |
| After a failover or any failure, the lookahead was the whole backlog, up to 1.5 GiB a partition. Smaller rounds do not reduce that. | From the code | Flushes outlive a failed attempt, and the limit is 64 MiB beyond the 2 minutes. More backlogs therefore rely on the collectors' clocks. |
| 1.25 s of silence on one of thousands of streams failed a round, and so did a flush of 8 s | From the code | 5 s and 30 s. |
| Avoided nodes counted toward the size of a round | From the code | They no longer do. |
| A build after a rule change reported no progress | One stall after the new key, and the code | It reports progress (a later commit). |
| Scans shared the core of the slowest node equally, while the others waited | Below | They yield while a round that is behind computes. Merges are limited only while it computes. |
| Leaderships moved only to a node that was predicted below 70% | A placement model of 99 nodes keeps 0 to 2 a node; on one host utilization is ignored | e745839 evens them out in that model. |

**The failover did not reproduce.** The old code's first round took 44 s of its limit of 60, with a backlog of 2.5 minutes, and committed. That a longer backlog on slower machines exceeds the limit is an inference.

| Run | Rounds | Erasures |
|---|---|---|
| Before; disks for half of the retention, no fault | None for 11 minutes, until the backlog itself expired | Up to 220 open, none completed for 6 minutes |
| After; large enough disks, overloaded by scans for 14 minutes, all faults | 2 of 55 failed. Disks stayed at or below 80%, and the backlog of 5 minutes was gone 3.5 minutes after the load. | p99 79 s, which includes the paused zone. The burst took 79 s. |
| After; disks too small for the retention, all faults | None for 4 minutes, until most windows had expired | p99 83 s. The burst took 31 s with every disk at its reserve. `verify` found no violation. |

In the second run, 74% of the read attempts failed and searches took minutes, while lookups had a p99 of 1.6 s. The old code, without the burst, kept up for the 8 minutes that it ran on those disks; the new one fell behind during the backfill of the new key. Nodes on one core cannot show the priority, because the scans of a waiting node take the core from the others. In the third run, 2.5 minutes of arrivals are half of a disk, and a lagging replica needs them for a round. Its windows also closed every few seconds while the disks were nearly full.

Two rounds failed once each, with "file already closed" and with "does not hold shard". `TestAttemptSurvivesTheRemovalOfItsInputAtAnyStep` produces the first by removing the replicas of a source, and the second by expiring a window whose links the join reads, which takes a retention below the link horizon. That the runs had these causes is an inference. Neither attempt commits, the next one does, and the shards match the model. The cost is one attempt and a next round of half the size.

The priority was measured with a core for each storage node, which other programs also used, a backlog of 2.2 GB and two clients that scan without a pause. The runs alternated. The target of 20 s was not measured apart from it, and the other changes not for speed.

| | MB/s within rounds | Scans in 45 s |
|---|--:|--:|
| Without | 77, 81, 73 | 30, 30, 28 |
| With | 95, 128, 112 | 32, 34, 28 |

## The slowest node sets the pace

f8cba4b at 3.1M records/s, which is 3.41M rows/s, with the load of [the figures of 0.2.0](figures-of-0.2.0.md#scaling).

| Collectors and storage nodes | Rows/s within rounds | Requests over 100 ms, at the receiving node |
|---|--:|--:|
| 90 and 54, for 9 minutes from the start of the machines | 2.9M | 2 to 3% |
| The same cluster, grown online to 108 and 72 | 4.5M | 1.2% |

Sizes between them were not tried. A part of that gain is probably memory that the hosts had backed by then.

With 54, the storage machines were 40% idle. Goroutine dumps of all of them, each second, show why. The median node took about 1.5 s for the join, 2 s for the split and 3 s for its builds, in a round of 16 to 21 s. Each phase then waited 2 to 5 s for one to three nodes, different ones each time, and often one that was still merging. The maximum over 350 nodes will be worse, so 1,000 machines need rounds that overlap, or phases that give the work of a late node to the other holder.

On 185 nodes, the processes use 44 cores and the machines about 100. The rest is the tunnel, the kernel's I/O and stolen time.

| Collector | Share of its profile | Storage node | Share |
|---|--:|---|--:|
| Inflating, parsing, matching and proposing | 25% | Scans | 30% |
| Peer connections | 18% | Source of a round | 17% |
| HTTP/2 and the ingest handler | 18% | Building runs | 16% |
| Building segments | 14% | Reading from peers | 6% |
| Raft and its log | 12% | | |

## Faults on 185 nodes

The same cluster and rate, for 23 minutes. The provider also took four machines away, at about 70, 90, 330 and 930 s; they were attested minutes later. Only 4 of 16 generators wrote a report, and the figures are theirs. The report of the reads is lost, and so is the history of `verify`, which I interrupted twice. **This run therefore checks no promise.**

| Fault | At, s | Ack p99, ms | p99.9, ms | Failed attempts |
|---|--:|--:|--:|--:|
| None | 10 to 70 | 105 | 206 | 0 |
| A collector loses power | 70 to 110 | 119 | 513 | 0.16% |
| A storage node loses power | 120 to 160 | 119 | 405 | 0.08% |
| The controller leader loses power | 170 to 210 | 107 | 195 | 0.02% |
| A collector is frozen for 20 s | 230 to 270 | 126 | 10,200 | 0.30% |
| A collector is stopped half of the time | 280 to 320 | 136 | 283 | 0.02% |
| A storage node is destroyed, and a collector lost | 330 to 400 | 131 | 10,200 | 0.19% |
| A zone is cut off, also from the senders | 460 to 520 | 18,900 | 33,500 | 37% |

10 s is the timeout of a request that went to a dead or frozen node. Rounds committed again within 20 s of the failover, and each lost storage node was rebuilt within about a minute.

**The cluster did not recover from the cut.** The senders' 16,384 batches in flight collected on the slowest partition, whose three replicas were [overloaded in turn](../decisions/overload.md). Ingest stayed at a half to two thirds for the remaining 14 minutes, some batches failed for 15 minutes, queries failed, and no erasure completed. The later faults ran in that state:

- 20,000 erasures at once completed after 18 minutes, 5.5 of them after the load had ended. The controller leader changed once meanwhile, for an unknown reason, and the lists of removed rows timed out, which makes those counts lower bounds.
- With all storage paused for 5 minutes, 77 GB spilled, and two collectors lost power. 86% of it had drained 45 s after the resume. Three `allow_partial` queries took 4.8 to 9.3 s, and a fourth got a 503 because its node could not read the ledger in time.

An interrupted or failed `services` run writes no report, which cost the figures of two runs.

## Not built

- **A spill quota for followers.** A leader refuses by its own spill, so a follower with more partitions or a smaller disk can still fill up.
- **Rounds that overlap.** They would hide the barriers, but double the memory and the time for which an erasure waits.
- **Moving the join of a slow node.** It has one link shard, so another node would do twice its work, and would need the filters of 12 hours.
- **Moving merges off a slow node.** They yield to a round instead.
