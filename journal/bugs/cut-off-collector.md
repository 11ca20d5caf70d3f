# A collector that cannot reach storage

## Problem

Storage pulls only from the leader. A leader that reached its followers and the controller, but not storage, looked healthy and kept its partitions. Storage lagged, and a query on a storage node could not read the spill either.

## Options

| Option | Result |
|---|---|
| The leader steps down when polls stop | Rejected by reasoning: slow or dead storage looks the same, and leadership would rotate. |
| Storage pulls from followers | Rejected by reasoning: the durable offset and the confirmation of a current replica would need a relay too. |
| Every collector probes its storage nodes, and the controller prefers the replica that reaches most | Chosen. No backlog forms, so nothing has to catch up after the cut. |

## Measurement

Six processes on one shared machine, 3 partitions, about 18,000 records a second, one direction blocked by proxies from 5 s to 35 s. Failed counts through all nodes in turn, by 5 s of start time, one run each:

| | 0 | 5 | 10 | 15 | 20 | 25 | 30 | 35 |
|---|---|---|---|---|---|---|---|---|
| e9dc277 | 0/48 | 8/48 | 17/47 | 23/47 | 24/47 | 21/47 | 8/48 | 0/47 |
| 40c83e7 | 0/48 | 6/48 | 0/47 | 0/47 | 0/46 | 0/47 | 0/47 | 0/48 |

The reported failures after the end of the cut did not appear at this load in either build.

## Wrong guess

That the cut-off collector reaches the preferred leader. With combined roles, that node can be one of the storage nodes. The handover, the relay of queries and the request of a follower each assumed it, and 12 of 24 seeds failed. Each now uses any reachable replica.
