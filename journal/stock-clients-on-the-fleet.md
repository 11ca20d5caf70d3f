# Stock clients on the fleet

The question: how few machines hold Torvik's load, and what breaks on the way to 1,000? [performance.md](../docs/performance.md#scaling) has the commands and the runs on 38 and 209 nodes. Each figure is one run on virtual machines in three zones.

## 808 nodes on 16 machines

`7554404`, with 702 collectors and 102 storage nodes as processes on 12 machines of 8 cores, took 300,000 records/s for 5 minutes. The controller leader was killed, and two nodes were killed and attested. There were no earlier tombstones, and the counts were not checked.

No attempt or read failed, and `verify` found no violation. The cluster formed in 30 s, erasures took at most 37 s, and the controller leader used a third of a core. No round committed for 67 s across the faults, and for 10 s after the failover the status called 267 healthy nodes `recovering`. Both are [changed](control-plane-at-scale.md).

This cost 14 core-hours. **It missed the fault that mattered,** which needs the real load on each node.

## 297 machines: a collapse without a fault

`850f8c5`: 216 one-core collectors, 33 storage nodes of three cores, 42 generators, 10 million tombstones and 6M records/s for 9 minutes.

The collectors were 44% busy on average. But two groups of three, which share their partitions, had no idle time. One of those nodes had received 5.3 GB where a normal one had 1.7: bodies that were refused or redirected, and sent again. The senders' batches in flight collected there and the rate sagged. One round committed in the first three minutes, and about three quarters of the queries failed. The generators had not drained 95 s after the end, so there is no report and no verdict of `verify`.

**Wrong guess:** that the [collapse after a zone cut](rounds-on-the-fleet.md#faults-on-185-nodes) needed the cut. Among hundreds of machines one is always slow enough. The fix is that a congested leader [grants credit before a body is sent](overload.md#credits).

A controller failover cost no visible time. A destroyed collector and storage node were rebuilt 12 s after their attestation. Rounds moved 8 to 9.5M rows/s.

With that fix (`5bdbc6f`), 54 collectors kept 1.55M records/s through a zone cut, with no failed read, exact counts and no violation. The size of 297 machines was not repeated.

## The generators were part of the tail

In that run of 54, the one-core generators sent 129,000 records/s each, to the same collectors in the same 98 s:

| Idle time of the generator | Ack p99, ms |
|---|---|
| 29 to 43% | 101 to 142 |
| 15 to 22% | 173 to 247 |
| 9% | 484 |

An open loop counts from the scheduled time, so it includes the generator's own queue. The 142 ms that we had published for 185 nodes came from generators with 194,000 records/s each, and probably has the same flaw. Later runs have generators of four cores that are under half busy.

## Sizes

All at 3.1M records/s, with 3 controllers and 2 query nodes.

| Collectors and storage nodes | Commit | Ack p99 | Rounds |
|---|---|---|---|
| 84 and 42 of one core; 4 minutes, no tombstones | `9e8e6f8` | 2,600 ms; 360 in the best 30 s | 2.3 of 3.4M rows/s |
| 132 and 72 of one core | `2067541` | 110 ms | Keep up; 4.5M rows/s with a backlog |
| 15 and 18 of four cores | `fff6781` | 103 ms | Keep up |

75 one-core nodes were not tried, since 131 fail. In that run the mean collector was 62% busy and the busiest 92%, with 22% stolen by its host. Three storage machines had no idle time, and the others waited for them.

On 209 nodes, requests over 100 ms were spread evenly over the receiving nodes, so the delay is at the leaders. In an execution trace of one, the stalls were pieces of a segment build of 15 to 43 ms, and 300 ms in which everything was slow. That looks like the host's CPU quota, but the trace itself adds load. Four nodes were traced for 16 s within the published 20 minutes.

Not built: moving replicas or slots off a saturated group of collectors, and placing merges and shards by the measured speed of a node. They address the slowest machine, which decides both limits.

## What the faults on 209 nodes found

| Finding | Cause | Change |
|---|---|---|
| After the zone cut, no round committed for 3.5 minutes, and the backlog reached 6.5 | Storage replicas that had been replaced during the cut moved back, and were destroyed while a round read them | `ec18426` |
| After the stall, no erasure completed for over 7 minutes, until we ended the run | The storage nodes returned over 14 s. The first ones made the others' replicas look replaceable, so 77 were replaced, each with minutes of backlog, and then moved back. A new replica holds erasures at its floor, and one was always catching up. For the first 4 minutes a lost machine also awaited its attestation. | `c906b0f`: no early replacement from a node that has just returned, and no new move once erasures have waited 30 s |
| The same | No pass of discovery finished either: one started again whenever a round overtook one of its reads. **Wrong guess:** that the moves were the only cause. | `cfe90cb` |
| 6 of 92 `allow_partial` queries failed, and so did a search in the console | The memory of a one-core query node, and one slow read of the ledger | See [reads-on-the-fleet.md](reads-on-the-fleet.md) |
| A request through another node took 4.8 s when a collector froze | Its retry reached a second forwarder that did not know the new leader | `dd7a0d3` |
| Counts timed out while erasures of busy riders were open, which failed one run of `phones` and the final check of counts | A count reads each page that an open erasure masks | None |

**That run's counts are not verified.** Of the periods that could be compared, nine had 140 to 280 log records too many among 5.8 million, with 158 erasures of that generator still open. `verify` found no violation but those open erasures.

The surplus is probably linked records of those erasures, which discovery had not found yet. Local stalls beyond `link_horizon` ended with exact counts. The restarts of discovery are an inference too, since only one error of a series is logged.

The provider took three storage machines away, and none of another role. They may have exceeded their memory on the host, which counts the page cache; the processes had about 1 GiB. The first two stood in for the planned destruction of a node.

## The stall again, shorter

`cfe90cb` on the 38 nodes, just restarted, at 3.1M records/s with `commit_delay: 25ms`. Storage was paused for 2 minutes, 51 GB spilled, and one zone resumed 10 s before the others.

All 28 `allow_partial` queries answered, within 1.2 s, and a search in the console took 0.5 s. The spill drained and the stalled erasures completed within about a minute. The counts were exact, and `verify` found no violation.

Ack p99 was 123 ms before the stall, 494 ms during it and **3.1 s** in the 100 s after it. So the shorter commit delay did not bring that cluster under 100 ms, and 15 collectors have too little reserve for a drain.

## Left open

- **A suspected fault, from the code only.** If the layout of a query node is more than the grace period of 5 s behind a storage node, the owner lookup of an export takes rows that a round has moved for expired ones (`hasDroppedRegroupedRows`). A part could then lack owners. A linearizable read of the layout before that conclusion would exclude it.
- The stall of 440 s and the load of 297 machines have not been repeated.
