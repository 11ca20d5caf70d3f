# 48 to 192 nodes with 720 windows

**Question.** Do the controller leader, the memory of a node and a lookup project to 1,000 nodes on day 30, with erased senders?

## Getting the windows

A round takes only the rows of past seconds, so a short `regroup_interval` gave one window a second, and 192 nodes need seconds for a round. A request for a compaction starts a round at once. Ten nodes so make 720 windows in 40 s, and the cluster then grows. The price is that the old windows have two shards each. What depends on the 1.7 million shards of a real month is measured in one process instead.

## Processes

`scripts/measure-growth` at `5a1fd2aa`, on 14 cores of an EPYC guest whose other cores were busy. One run, 20 s for each size, 150 records/s a partition and 0.23 erasures a second.

| Nodes | 48 | 96 | 192 | 1,000, extrapolated |
|---|--:|--:|--:|--:|
| Link tombstones a second | 9 | 20 | 36 | |
| Leader, % of a core | 18 | 21 | 24 | 31 if logarithmic, 44 if linear |
| Calls that it makes, a second | 53 | 79 | 96 | 140 to 240 |
| Its anonymous MiB | 55 | 68 | 89 | 270, and the layout |
| Collector; storage node, % of a core | 4.5; 3.7 | 4.3; 3.4 | 4.3; 3.0 | flat |
| Their largest anonymous MiB | 50; 42 | 50; 101 | 55; 116 | 100; 250, and the layout |
| Lookup of an absent trace: p50; p99, ms | 5.0; 12 | 7.2; 17 | 11.8; 26 | |
| Its calls | 18 | 35 | 72 | 398 |
| Its CPU on a storage node, ms | 0.61 | 0.73 | 0.63 | 2.7 with 3,600 shards |
| 16 at once: calls a lookup; p99, ms | 11; 88 | 14; 64 | 23; 132 | |

**These understate separate machines.** A call costs several times as much there, and the leader of 260 machines was 77% busy, of which the process was 29. The load is also light: rounds have few shards, and the late links are a thousandth of those at full rate.

## One process with the shards of 1,000 nodes

`BenchmarkLargeLayout`, one core of a shared guest at a load of 70 to 80, one run each. The leader plans twice a second.

| ms | Before | After |
|---|--:|--:|
| The commands of a round | 6 | 6 |
| A plan while all nodes work, or one is down | 6 | 6 |
| A plan after a node has joined | 214 | 15 |
| A plan while a lost node is rebuilt | 466 | 64 |
| The health, for each status, while a node is down | 366 | 20 |

**This did not project.** A rebuild would have taken 93% of the leader's core for eight hours. The planner skipped a window without a failed node, but among 398 nodes each is in every window. It now keeps, for each window, the 0.5% of the shards that have a failed or draining node. A scan of all holders against a bit set, without that list, took 117 ms. Separately, the zones of all shards were compared again whenever any node joined, and now only if a node of the window changes its zone.

A rebuild still adds about 13% of a core, so the leader is at 44 to 57%, against a target of 50. The rest is a map lookup for each node of each window, and the 8,600 shards of the lost node.

The layout takes 157 MB on every node; [the reads](../decisions/lookups-among-many-nodes.md) have the rest.
