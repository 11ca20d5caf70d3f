# Placement and map distribution

## Problem

One controller core must follow 1,000 nodes, and each decision that it takes can lose data (giving up a replica) or complete an erasure early (unregistering one).

## Structure

The planner is a pure function from the map and the last reports to the next change. It keeps no list of moves in progress: a move is a partition with one replica too many, and the replica to give up is recomputed at each step. A new leader therefore has nothing to recover. The result commits through one compare-and-set command on the registry version, the same version that guards the completed stamp.

The property test runs 150 seeded histories of failures, drains, joins and added partitions with delayed reports, checks each step, and then requires convergence.

## What failed

| First attempt | Symptom | Change |
|---|---|---|
| Rebalance only partitions with exactly 3 and 2 registered replicas | A replica waiting for a dead node to destroy it froze its partition. Seeds ended with nodes up to 11 replicas apart, or with two replicas in one zone | Count members only |
| Choose by zone, then node load, then shared peers | With 999 nodes in 3 zones the last free nodes were all in one zone. Storage load differed by 2, and a fresh cluster began to move replicas | Prefer the zone with the lower mean load before shared peers: spread of at most 1, no moves |
| Compute the zone loads in maps for each replica | First placement of 999 partitions: 1.5 to 2.0 s; idle step 19 to 24 ms | Group candidates by zone once, and stop copying nodes in the binary search: 0.36 to 0.54 s and 7 to 10 ms. The two changes were not timed apart, and the machine was shared |
| `recover` waits for a report from every replica | Refused because repair had just registered a replica that its node did not know yet | Joining replicas need no report |

Leaders are balanced by chains of handovers, because single handovers cannot improve three neighbors that lead 2, 1 and 0 partitions.

Preferring existing peers keeps a node at no more than 14 peers at 100 and at 999 nodes. The price is correlation: where nodes have both roles, storage replicas tend to share nodes with the log, so two lost disks lose either nothing or several partitions. In a 6-node run, two lost nodes took the log quorum of 3 of 6 partitions, and both storage replicas of 2 of those.

Growing from 3 to 12 nodes with 6 partitions moved 21 of 30 replicas in 7 steps.

## Heartbeats and the map

`go test -bench . -cpu 1 ./internal/controller ./internal/placement`, AMD EPYC guest, three runs:

| Cost at 1,000 nodes and partitions | Measured |
|---|---|
| One heartbeat with 5 replicas (1,726 bytes of JSON), without the network | 38 to 42 µs, so 4% of a core |
| Whole map as JSON | 821 KB |
| Whole map with DEFLATE | 100 KB, 15 to 19 ms |

Sending the whole map for each change would cost 821 MB a change. Each node and partition carries the version of its last change instead, so the delta from any version is a filter over the current map and needs no history. Each encoded delta is cached, and simultaneous joins share a commit: in simulation, 57 joins took 3 map versions. A binary heartbeat could save at most those 4%, so it stays JSON.
