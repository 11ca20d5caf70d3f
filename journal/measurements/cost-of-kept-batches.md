# Cost of the batches that logs keep during an outage of storage

Measured by an independent tester (a model), against 3938967a, alternately. One controller, three collectors and two storage nodes, with three partitions, share four cores of a busy machine with `tombline-load services --rate 60000`. One collector is killed and started. Then, 3 s after a truncation, both storage nodes are killed for 22 s. From the sixth second, one rider with records is erased each second.

| Three runs each | Before | After |
|---|--:|--:|
| Start until ready, s | 0.21, 4.65, 0.17 | 0.21, 0.20, 0.21 |
| CPU in the first 3 s, s | 0.33, 0.79, 0.32 | 0.34, 0.33, 0.37 |
| Peak memory of the start, MiB | 70, 68, 64 | 73, 73, 70 |
| CPU of all collectors in the outage, s | 10.7, 11.2, 10.7 | 17.2, 13.7, 15.1 |
| Their writes, MiB | 433, 387, 411 | 516, 435, 461 |
| Peak memory of a collector, MiB | 189, 228, 189 | 313, 247, 252 |
| Kept files of one collector, MiB | 0 | 14, 10, 7 |
| Ack p99 of the whole run, ms | 71, 1,227, 68 | 86, 103, 55 |

The second run before had a stall of the machine or an election. A start costs nothing measurable. The CPU time is probably that of filtering all kept batches again for each erasure, so it should grow with their size, up to 32 MiB for each replica. A node of 1 GiB with many replicas was not measured.

In two runs at 100,000 records/s, no log kept anything: each had truncated before the controllers found the nodes down. One of them had an erasure a second throughout, and every erasure truncates the logs. So under load, running logs often hold no copy, and the change mostly saves the batches of a stopped one.
