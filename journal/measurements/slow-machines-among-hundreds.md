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

## What stands in the way

1. **Rounds have no headroom at 10M.** Storage is a third idle, because each phase waits for the last of 175 nodes, and a failover discards two rounds.
2. **100 ms at 3.1M.** The commit delay is 38 ms of the p99, and the generators, which lose CPU time too, about 15. The rest is the chance of meeting a contended follower, delegate or controller.
3. **The first seconds of a sudden load,** and the 1.1 s of a controller election, which 64% of the batches wait for.
4. **Bytes.** A collector sends 8 to 10 MB/s through its tunnel at 10M, and spends as much outside its process as in it.

## Wrong guesses

- That handovers cause the tail. They accompany it: without them it was no shorter.
- That messages cost more than records. A fifth fewer packets saved nothing measurable.
- That a rule for stolen time has no feedback. It has, once the other machines are busy.
