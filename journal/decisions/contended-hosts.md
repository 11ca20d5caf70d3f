# Collectors on contended hosts

## Problem

At 3.1M records/s the collectors are 60% idle, and [the p99 is the chance of meeting one starved machine](../measurements/where-the-time-goes.md#an-acknowledgement). No rule acted: such a machine is neither 80% busy nor late by 100 ms. [Diversion](diversion.md) does not help, because the binding still passes through it.

The samples of 64 collectors showed that stolen time is a property of the machine. Nine had 38 to 57% in the mean of 90 s, and seven of those never had under 34% in 5 s. So a slow rule can follow it.

## Design

A collector reports its stolen share. At 18 points above the median it sheds connections, and its leaderships take the existing short chain to a node that stays under 70%. No chain passes through it. It still follows logs.

## Measured

Ack p99 in ms, after the first 10 s, with erased senders. Each figure is one run of 45 to 100 s; the runs of a row shared their machines. The stolen time of the generators varied by a factor of 4 between runs.

| Machines and load | Without | With |
|---|---|---|
| 118, the load a node of 3.1M on 500, nothing else changed | 166; 257 without any move for load | 116 |
| The same, with all other changes | 134 | 112; 156 while the machines packed a trace |
| 500 at 3.1M, with all other changes | 121 | 95 |
| 118, the load a node of 10M on 500, **first version** | 826, 484, 614 | **2,013, 1,068** |

**The first version applied at any load, and doubled the p99 of a busy cluster.** A fifth of the collectors shed all their senders, the others saturated, and a saturated machine shows stolen time too: the mean rose from 11 or 12% to 16 or 17, and four times as many connections were shed. [That was known](settling-handovers.md), and I had read it. The rule now ends when the median collector is 55% busy.

It costs about 50 more handovers and 600 more closed connections a minute among 283 collectors. Four pairs are few: the gain is likely, not certain.

## The rules that move leaderships for load stay

The table had charged 82% of the slow batches to handovers, as a correlation. Without diversion, removing them was no better, and often worse. The same 118 machines at the higher load, as above:

| Moves for load | Without diversion | With it | With all other changes too |
|---|---|---|---|
| All rules | 826, 484, 614 | | 198, 191 |
| None | 1,974, 763 | 326 | 289 |
| Only for late probes, along short chains | 733, 590 | 267 | |
| No rule for saturation | | | 252; 237 with short chains only |

The third row had the first version of this rule. The second row is baf30837 and the third 09e999c0, both reverted. Without moves the provisional queue was a third as long, so handovers did delay searches. [That cause is fixed](searches-beside-starved-leaders.md) in the new leader.
