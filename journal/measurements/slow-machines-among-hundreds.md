# A slow machine among hundreds

## The questions, written before each cluster

[The table](where-the-time-goes.md) ranks what stands in the way of 10M records/s on 500 machines. Processes on one machine have no stolen time and no tunnel, and a model of handovers has misled twice.

1. **118 machines,** with the load a node of 10M on 500: do the handovers for load cause the tail, or only accompany it? Where does the CPU time of a collector and of a storage node go?
2. **The same size:** what does each design gain by itself, on one set of machines?
3. **500 machines,** the most that can be had: do the designs together hold 10M through three faults, and 100 ms at 3.1M? The tail is a maximum over all machines, and every node gets every link tombstone, so no smaller cluster shows that.
4. **The largest cluster again:** in the third, rounds fell behind, and the first seconds of the load made the p99. Do the changes to both hold? Neither effect showed on 118 machines.

## Method

As in [the table](where-the-time-goes.md#method), with a new Tombline cluster for each run. **1,000 machines were refused again.** One cluster of 118 machines answered the first two questions in 29 runs, for 133 core-hours. Two clusters of 500 cost 223 and 192. The hosts change within minutes: the generators lost 5 to 25% of their time, and one of them up to 60%. **Most figures are one run, and only those of one cluster compare.** *Before* is fc78f03b, which is 0.4.0 with bug fixes. All runs have erased senders, reads, erasures and exports, and start at their full rate.

## Before and after, on 500 machines

| Cluster, build | Records/s | Ack p50; p99; p99 after 10 s, ms | Failed attempts | Erasure p50; longest, s | Failed lookups and searches | Longest provisional queue |
|---|---|---|--:|---|--:|--:|
| The table, 0.4.0 | 10M, 150 s, faults | 750; 24,000 | 2.4 to 2.8% | 124; 172 | 214 of 378 | 1,032,000 |
| First, before | 10M, 80 s, no fault | 78; 4,535; 4,189 | 17,290 | 67; over 85 | 5 of 93 | 333,000 |
| First, all designs | 10M, 300 s, faults | 53; 748; 195 | 6,525 | 33; 53 | 0 of 330 | 202,000 |
| Second, de7d16e0 | 10M, 300 s, faults | 55; **295**; 252 | 367 | 32; **50** | **0 of 330** | 104,000 |
| First, before | 3.1M, 45 s | 55; 242; 139 | 0 | 24; 36 | 1 of 49 | 18,000 |
| First, all designs | 3.1M, 50 s | 38; 131; 95 | 0 | 16; 22 | 0 of 53 | 8,800 |
| Second, de7d16e0 | 3.1M, 120 s | 41; **119**; 110 | 0 | 20; 32 | 0 of 131 | 5,200 |

A collector and a storage node lost power for 15 s at about 95 and 155 s, and the controller leader was killed at 219 s. No machine was destroyed. The counts of the three runs of 120 s and more are exact, 6.7 billion records and points, and `verify` and the phones found no violation; the shorter runs ended before their counts. Two reads of `verify` got no response on the first cluster, after 10 s beside a fault and after 5 s without one. On the second, one was canceled after 0.6 s, as the run ended.

de7d16e0 adds [connections before the load](../decisions/connections-before-the-load.md) and the second set of changes to rounds. Those connections were under 30 s old, so the tunnels were warm too; after a longer pause, the start would be slower.

| Rounds at 10M: millions of rows that wait | 80 s | 140 s | 200 s | 240 s | 300 s |
|---|--:|--:|--:|--:|--:|
| First cluster | 680 | 790 | 960 | 1,160 | 1,380 |
| Second | 570 | 580 | 610 | 900 | 940 |

That is 95% of the acknowledged records and points, which is what rounds count in the end, less the regrouped rows. `regroup_delay` alone is 310. **The backlog is steady through both power losses, steps up at the failover, and does not fall.**

## The table, before and after

*After* is the second cluster, whole runs with their start and faults. *Before* is [the table](where-the-time-goes.md), on other machines: a at 3.1M, and at 10M c1 or, for rounds and erasures, c2. The limits are counted as there. [The output of the script](slow-machines-among-hundreds-in-full.md) has all phases.

| What | Before | After | Limit |
|---|--:|--:|--:|
| The 2,974M records of 10M, acknowledged | | 300 s, as offered | 157 s |
| Those, regrouped | | 360 s, of which 30 are `regroup_delay` | 219 s |
| Ack p99 at 3.1M; at 10M | 374 ms; 24 s | 119; 295 ms | 65 ms |
| A search for late links, median, at 3.1M; at 10M | 0.35; 12 s | 0.11; 0.41 s | 0.04; 0.34 s |
| An erasure, median, at 3.1M; at 10M | 30; 124 s | 20; 32 s | About 8 s |

| Phase at 10M | Before: half; 90%; last, s | After | % computing; sending; disk wait; stolen; idle | Why the last was last |
|---|---|---|---|---|
| Search: leaders | 0.11; 0.65; 8.9 | 0.015; 0.029; 0.12 | 19; 32; 1; 6; 41 | stolen 57%, busy 26%, new leader 6% |
| Search: storage | 0.16; 0.22; 1.1 | 0.03; 0.07; 0.20 | 24; 35; 0; 13; 27 | busy 47%, stolen 44% |
| Round: flush | 2.4; 3.6; 5.8 | 2.2; 3.1; 3.7, beside the rounds | 19; 30; 1; 6; 44 | waiting for the cut 88% |
| scan | 0.84; 1.8; 3.7 | 1.1; 1.7; 2.8 | 31; 39; 0; 15; 14 | busy 91% |
| join | 2.8; 3.5; 6.3 | 1.1; 1.8; 2.9 | 32; 39; 0; 15; 13 | busy 77% |
| split | 1.8; 4.1; 8.6 | 1.2; 1.8; 3.3 | 38; 28; 0; 9; 24 | busy 95% |
| collect | 1.3; 1.9; 2.4 | 1.5; 1.7; 2.0 | 23; 40; 0; 17; 19 | stolen 76% |
| build and copy | 2.4; 4.2; 9.2 | 2.4; 3.4; 5.1 | 37; 38; 0; 13; 12 | busy 70% |
| Lookup | 0.03; 0.61; 1.3 | 0.02; 0.06; 0.19 | 28; 34; 0; 13; 26 | busy 50%, stolen 32% |
| Erasure: logs and spill | 5.7; 8.2; 14 | 5.3; 6.4; 8.5 | 17; 31; 2; 7; 44 | waiting for the cut 81% |
| storage | 66; 67; 69 | 15; 16; 19 | 21; 28; 0; 10; 41 | waiting 36%, busy 35%, stolen 29% |
| storage, its links | 20; 20; 36 | 13; 14; 15 | 24; 30; 0; 10; 37 | stolen 46%, waiting 37% |

*Sending* is the system calls and the time outside the process, fsyncs included. The last node of a scan, join or split computes 2.6 to 3.1 times as much as the median one.

| Acknowledgement, ms | 3.1M: p50; p99 | Mean of the slowest 1% | 10M: p50; p99 | Mean of the slowest 1% |
|---|---|--:|---|--:|
| Sender: behind its schedule | 0.8; 4.2 | 2 | 0.7; 38 | 219 |
| Sender to receiver; back | 1.8; 12. 1.8; 10 | 19 | 2.7; 42. 2.2; 36 | 103 |
| Binding, for 0.6 and 3.2% of the batches | 24; 169 | 5 | 40; 316 | 29 |
| Wait for credit or a leader | 0.0; 7.3 | 4 | 0.0; 1.9 | 2 |
| Commit delay | 6.3; 38 | 21 | 18; 38 | 18 |
| Late link: queue of the receiver | 0.1; 38 | 20 | 0.1; 52 | 237 |
| Late link: hops | 6.3; 23 | 13 | 6.0; 33 | 23 |
| Late link: queue of the delegate | 3.2; 28 | 11 | 2.2; 19 | 87 |
| Late link: controller leader | 8.7; 31 | 12 | 6.4; 18 | 10 |
| **All, of the sampled batches** | 40; 111 | 143 | 55; 275 | 797 |

## What each change gains

On 118 machines at 2.5M records/s, which is the load a node of 10M on 500, unless a row says otherwise. The p99 is after the first 10 s.

| Change | Without | With | Lost, and its commit |
|---|---|---|---|
| [Diversion](../decisions/diversion.md) | p99 826, 484, 614, 534 ms; slowest 4 to 12 s | 267, 326, 319, with fewer handovers; 1.6 s | A lower threshold: equal, with twice the bindings |
| [No handovers for load](../decisions/contended-hosts.md#the-rules-that-move-leaderships-for-load-stay) | 826, 484, 614 | 1,974, 763 | **Lost.** That entry has two commits. |
| [Contended hosts](../decisions/contended-hosts.md), 3.1M on 500 | 121 | 95 | At any load: twice the p99 |
| [One hedged delegate](../decisions/routes-of-late-links.md), at the load a node of 3.1M | p50 52, p99 116 | 38, 95 | Direct calls: 44, 142. That entry has the commit. |
| [Searches beside new leaders](../decisions/searches-beside-starved-leaders.md), one machine | 15 to 28 of 60 reads fail | None | |
| [Rounds without a wait for flushes](../decisions/rounds-without-waits.md), one machine | Plans of 19 to 26 s | Under 1.5 s | CPU priority for rounds, 062a03f5 |
| [One pass for an erasure](../decisions/one-pass-for-an-erasure.md) | Erasure p50 33 to 50 s | 18 to 21 s, in runs of only 60 s | 3d2271ae |
| [Fewer packets](../decisions/packets-of-a-node.md) | 24% of a core outside the process | 24%: **no gain on these machines** | |

## One machine

`scripts/compare-ingest --duration 45s`, 0.4.0 and 853d3e23 alternately on a 32-core guest, with exact counts. The first pair waited for its host.

| Traffic, records/s | 1,000 records/CPU-s: 0.4.0 | New | Ack p99, ms: 0.4.0 | New |
|---|---|---|---|---|
| Lean, 250,000 | 91, 128, 128 | 110, 135, 150 | 80, 53, 53 | 69, 53, 52 |
| Mostly logs, 250,000 | 89, 125, 124 | 106, 131, 141 | 75, 53, 53 | 67, 52, 52 |
| Rich, 100,000 | 40, 61, 57 | 49, 59, 63 | 88, 54, 55 | 75, 54, 54 |

The new build always ran second while the host calmed down, so this shows no gain, only that it is no worse.

`scripts/measure-collector-faults`, as in [the manual](../../docs/performance.md#overload-and-faults), 0.4.0 and fee24f2e. Only one run of 0.4.0 had a quiet host; its others were 91 to 95% busy.

| Fault: p99 in the first 5 s; after them; slowest, ms | 0.4.0, the quiet run | New, the two quiet runs |
|---|---|---|
| None | 57 to 92 | 54 to 72 |
| Stutter | 1,718; 103; 2,876 | 748; 60; 949, and 763; 57; 876 |
| A third of the CPU time | 1,328; 83; 1,652 | 289; **160**; 691, and 237; **215**; 705 |
| Freeze | 810; 54; 2,406 | 1,007; 74; 2,992, and **2,359**; 85; 2,764 |

Diversion hides a slow leader, so its leadership moves later. A frozen one commits no binding, and gains nothing.

The three scripts that reproduced the stalls under CPU quotas hold in five runs of five at fee24f2e, on a busy machine:

| Trigger | 0.4.0 | Now |
|---|---|---|
| Two of 20 collectors at half speed: slowest batch | 11 to 37 s | 1.2 to 2.1 s, without a failed attempt |
| One starved partition: failed counts of 60, for any cause | 15 to 38 | 0 |
| One starved partition: longest plan of a round | 19 to 26 s | 0.1 s |

## What stands in the way

1. **Rounds have no headroom at 10M.** Storage is a third idle, because each phase waits for the last of 175 nodes, and a failover discards two rounds.
2. **100 ms at 3.1M.** On the second cluster, the host of the controller leader withheld 26% of its time, and nothing moves that leadership for it. With the late links subtracted, the p99 is 73 ms instead of 111; on the first cluster, 83 instead of 96. The commit delay accounts for about 18 ms, and the generators for 8 to 15.
3. **The first seconds of a sudden load,** and the 1.1 s of a controller election, which 64% of the batches wait for.
4. **Bytes.** A collector sends 8 to 10 MB/s through its tunnel at 10M, and spends as much outside its process as in it.

## Wrong guesses

- That handovers cause the tail. They accompany it: without them it was no shorter.
- That messages cost more than records. A fifth fewer packets saved nothing measurable.
- That a rule for stolen time has no feedback. It has, once the other machines are busy.
