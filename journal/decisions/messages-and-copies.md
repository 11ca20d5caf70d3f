# Messages, fsyncs and copies on one-core nodes

## Problem

75 one-core machines held 1.6M records/s, while larger ones took 3.1M on 54 busy cores. So costs for each node and partition matter, and nobody had counted them.

## Counts by cause

14 collectors and 8 storage nodes on one machine, started with `GOMAXPROCS=1`, at 33,000 lean records/s a collector over gRPC with gzip. A temporary patch named the first frame of each socket write and the caller of each fsync. One run of 30 s each.

| A collector, each second | Before | After | Change |
|---|--:|--:|---|
| Forwarded batches and their responses | 140 | 140 | |
| Raft appends and acknowledgements | 130 | 71 | 7631a2b |
| Commits sent to witnesses | 67 | 37 | b564149 |
| Pings and pongs | 44 | 13 | 3e6da95 |
| Generations | 27 | 12 | cb5d91f |
| Raft heartbeats, segment chunks, probes, polls, reports | 37 | 37 | |
| **Writes to peers** | **445** | **310** | |
| Fsyncs of logs | 103 | 72 | 7631a2b |
| Other fsyncs, 4 of them for the generation | 10 | 10 | |
| System calls | 4,870 | 4,430 | |
| Bytes sent for a record: forwarding, log, segments | 53, 105, 101 | 52, 54, 101 | 7631a2b |

A storage node made 117 writes before and 96 after, and 17 to 18 fsyncs. Rounds send another 99 bytes a record.

**Wrong guess:** that ticks, polls, cuts and small segments were the cost. They are under a tenth of the writes and of the fsyncs.

- **The [standby](../measurements/stock-traffic.md#the-standby) was mostly off on one core.** It waited 4.5 s for storage. There, a cut of up to 2.5 s is followed by a paced build and a paced transfer of 1.1 s each, and each timeout paused it for 30 s. It had been measured only on four cores.
- **The standby makes every commit go to the [witnesses](rollback-detection.md)**, because one member lacks it. In b564149 they take turns. The price: while one of the two is down, a rollback that removes only the last commit can go unnoticed.
- **Generations** go, in cb5d91f, to three witnesses in rotation instead of all 7 to 12. With only one of them up, the window is 1 s instead of 250 ms.
- **A pong followed every 32 KiB**, at most each 250 ms. That is rare among three nodes. Among hundreds, each connection is used so seldom that it is every second batch. A side now sends one only if it has written nothing else.

**Both changes to the witnesses (b564149, cb5d91f) were then reverted.** They saved 45 of 445 writes, and each widened the window in which a rolled-back disk goes unnoticed. The figures of this entry include them.

## What grows with the square of the cluster

In a round, every storage node has streams open to every other, most of which wait for an earlier phase. Each side pinged twice a second. In a test of the transport alone, where all nodes wait for each other:

| Writes of a node, each second | 25 nodes | 99 nodes |
|---|--:|--:|
| Before | 157 | 636 |
| With a budget for the pings of slow peers (61e8a85) | 50 | 47 |

The budget alone did nothing for the controller leader: each of its callees has one such connection, and kept pinging. A callee now waits 2 s. The price is that a node which waits for many peers notices a frozen one up to 4 s later, unless it calls it again.

A connection that has carried a batch holds about 55 KB at each end, the simulated socket included. That projects to 50 MB on each of 450 collectors. A round still opens three streams for each pair of storage nodes; that was not run beyond 66 of them.

## Timed designs

A 32-vCPU AMD EPYC guest that ran nothing else, four clusters side by side, three runs, a round each 6 s, 0.25 erasures a second. Each figure is against the cluster with the first four changes in the same run. *One core* is 5 collectors and 2 storage nodes, each pinned to a core, at 150,000 records/s. *Three nodes* have all roles and share four cores in a closed loop.

| Design | One core: CPU of the collectors | One core: records/CPU-s | Three nodes: records/CPU-s |
|---|---|---|---|
| Without those changes (e745839); they were timed only together | +14, +11, +11% | -5, -4, -10% | -1, -4, 0% |
| One storage copy, and the leader's spill (ba0af96) | -1, -2, -1% | +2, +1, -3% | +6, +2, +7% |
| One storage copy, and the logs (ba0af96) | +4, -1, -2% | -4, +1, 0% | |
| The ID at its owner, the body in a local log (d032943) | +2, -1, +3% | +1, -3, -2% | -7, -8, -7% |
| One P instead of two, handed off before each log write (99f78c4) | -1, -6, -7% | +5, +5, +2% | |
| `commit_delay: 40ms`, which adds 15 ms to the p99 | -5, -7, -4% | +6, +4, -1% | |

With the default rounds, 3 collectors and 2 storage nodes at 90,000 records/s, one run of 170 s on a shared machine:

| Design | Bytes a record between nodes | Erasure p99 | Peak memory of a collector |
|---|--:|--:|--:|
| As kept | 299 | 18 s | 204 MiB |
| One storage copy, and the leader's spill | 250 | 18 s | 201 MiB |
| One storage copy, and the logs | 276 | 77 s | 618 MiB |
| A local log | 260 | 16 s | 201 MiB |

Bytes cost more on separate machines. At 3 to 9 ns at each end and 3 ns on the disk, 49 bytes are 0.4 to 1.0 µs of the 22 µs that a record took there. That is a projection: no prototype ran on them. **None of these reaches 1.5 times e9dc277, and neither would their sum.**

- **Rows that rest in the logs** keep I4 as it is. But a log replica acknowledges an erasure by deleting its files, so each erasure waits for a round, and the target of 60 s is missed. Raft also keeps the log in memory. I did not find why it saves only half of the bytes.
- **The leader's spill as the second copy** has no such cost, but changes I4: a follower drops entries that only one storage replica and another node's spill hold. After a failover, that spill is on a follower, from which storage does not pull. A round also loses its choice of the source, which [keeps it ahead of a slow node](../measurements/rounds-on-the-fleet.md). The prototype handles none of that.
- **A local log** needs two commits in a row. The median answer took 28 ms instead of 14, and the closed loop lost 30 to 33% of its throughput. The prototype is the best case: a crash between the commits loses the batch, and a replay does not repeat the count of erased records, for which the generator failed its one-core runs. Closing both needs a third commit.
- **One P** needs private functions of the runtime, and the network is then polled only each 10 ms while a query computes. The runs had no queries.
