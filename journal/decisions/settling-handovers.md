# Handovers that settle

## Problem

On 150 one-core collectors with 129 partitions, [1,466 leaderships moved in 5.5 minutes](../measurements/one-core-machines.md#260-nodes-with-erased-senders). The logs and the samples of the machines in the first 180 s:

| Observation | Figure |
|---|---|
| Handovers, and the nodes that gained or lost one in sum | 871 and 294: chains of three |
| Nodes that the controller found delayed | About 100. The other two thirds of the chains followed the utilization. |
| Change of the utilization from one 5 s to the next, at equal leaderships | A deviation of 17 points, against 7 in the runs with few handovers |
| Leaders at 85 to 90% that pass 97% in the next 15 s | 14%, and 7 to 8% in those runs. From 95% it is 62 to 69%. |
| The receiver of a leadership, before and just after | 50 and 87%, where a steady leader has 72% |

So three rules acted on noise, and each takeover made more of it: a leader above 85% moved to a spare node, a surplus above 85% moved on, and counts were evened out even if the receiver was predicted to be busier than the source.

**"100% busy with 24% stolen" is not a slow host.** Every saturated machine shows it, and 1 to 5% once it is relieved. Probably the hypervisor's own I/O shares the quota of the one core. The utilization then rises faster than the load above about 60%, and says little about the headroom.

## Options

`machine_model_test.go` runs the real delay detection and planner on machines with the measured spread: speeds that differ by 12% and wander by 13%, and a tenth of them 1.3 to 2.5 times slower for about 90 s. A takeover costs 1.5 s of the partition's work. With the old rules and 150 machines at 70%, it had 1,143 handovers in five minutes. Its constants are estimates.

Five minutes on 56 machines whose usual leader is 72% busy, the mean of four seeds. Differences under a fifth are noise. *Late* is the share of the batches whose leader has a queue of 100 ms.

| Rule | Handovers | Late |
|---|--:|--:|
| The old ones (three seeds) | 374 | 8.2% |
| One rule for all busy nodes, from 95% | 271 | 6.1% |
| And no busy node inside a chain (kept) | 227 to 287 | 5.6 to 6.1% |
| But a surplus above 85% still goes to any node below 70% | 426 | 8.1% |
| From 95%, and a new leader is exempt for 8 s; 20 s | 237; 258 | 6.0%; 7.5% |
| From 95%, and a saturated node takes nothing for a minute | 239 | 7.2% |
| Only for measured lateness | 182 | 6.5% |

On 84 machines at 70%, a mean over 10 s instead of 4 s gave a third fewer handovers than the old rules and 6.1% instead of 6.9%. A quarter or a third of spare collectors gave 7.5 and 10%.

- **Hold times gained nothing.** I had expected the most from them. The machine that is relieved is rarely the next receiver.
- **Lateness alone moves least, but was not kept.** It is ignored once the median machine is 75% busy, which left one leader of the 3.1M run at 100% for a minute.
- **No rule makes the tail short.** The remaining handovers follow real saturation, and each comes seconds late. [Shedding connections](shedding-connections.md) gains more than any of them.

## Decision

A leadership leaves a node that is lost, delayed or over 95% busy. In the last case its receiver must be predicted under 85%, so nothing moves among equally loaded nodes. A cluster without spare collectors still evens out a surplus from 85%, because its idle nodes are not the slow ones.

| Usual utilization | Handovers a partition, old and new | Late |
|---|---|---|
| 62% | 3.9, 2.3 | 1.3%, 1.0% |
| 72% | 7.8, 6.1 | 8.2%, 5.6% |
| 80% | 4.6, 4.8 | 19%, 17% |

## Bursts and long chains

165 collectors at 6M records/s, with those rules and round-robin senders, still had 475 handovers in 115 s. Two causes were missing from the model.

**Bursts.** The senders stalled and caught up every few seconds, between 1.5 and 8M records/s. That made ordinary machines late, and 56 were delayed within 30 s. They were then held for a minute, mostly 40 to 50% busy, while others led two partitions at 100%, and no chain could pass through them.

**Long chains for nothing.** When a hold ended, evening out the counts moved 13 to 26 leaderships within a second, on machines that were 50 to 60% busy.

The model now stalls the senders for one second in 15. Handovers a partition and late batches at 62%, three seeds:

| Lateness of a machine that is over 90% busy | Steady | Bursts | Bursts, with a balancer |
|---|---|---|---|
| Delays it, as before | 2.3, 1.0% | 5.3, 5.3% | 4.5, 3.9% |
| Delays it after 2 s, without a hold | 2.5, 0.9% | 10.0, 4.4% | 9.2, 4.3% |
| Is ignored for 15 s | 2.3, 1.4% | 2.3, 3.2% | 0.8, 2.1% |
| And a surplus below 85% starts no chain above two | 1.7, 1.4% | 1.8, 3.2% | 0.7, 2.3% |
| And it is ignored only while the median utilization rises (kept) | 1.6, 1.1% | 2.1, 3.2% | 0.7, 2.1% |

At 70% with bursts, round-robin, the first and the last row have 6.2 with 19% and 6.6 with 11%. A node whose probes show long pauses is never excused.

**Wrong guess:** that a saturated leader builds late, so that its followers copy every segment and add to its load. Three local collectors at 1.4 times their capacity copied none. The extra bytes on separate machines more likely follow lagging storage.

## Faults on local processes

`scripts/measure-collector-faults --emulate-machines`, with all of these changes, erased senders and exact counts, on four cores of a busy machine. No earlier build ran beside them.

| Fault | Collectors, busy | Result |
|---|---|---|
| Stutter, three runs | 9, 58 to 62% | p99 after 5 s: 173, 912 and 150 ms. Slowest batch: 1.8, 2.1 and 1.7 s. |
| One group at a third of its CPU time | 9, 54% | 96% of the goodput; p99 5.9 s |
| A zone cut off for a minute | 12, 69% | Full goodput with a p99 of 4.2 s, because the rest was saturated. The p99 rose to 12 s after the heal, and was under 100 ms from about 20 s after it. |

**150 ms within 5 s of a stutter is still missed.** A takeover decodes and builds about 3 s of the log again. The old leader could cut, build that from its rows and let the new one copy it, which by the profile would save about half of a takeover. That was not built.
