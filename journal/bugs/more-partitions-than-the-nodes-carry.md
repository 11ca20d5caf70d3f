# A cluster accepted more partitions than its nodes carry

**Found by** an independent tester (a model).

**Symptom.** `add-partitions --count 4096` on three nodes of 1 GiB succeeded. For the following 150 s no read worked, then ingest and filings failed too. The count cannot be lowered.

**Cause.** The only limit was that of the slots. Each node had to start 4,096 log replicas and 2,731 storage replicas, with their files, tasks and parts of each heartbeat.

| Partitions on those nodes, on four shared cores | Result |
|---|---|
| 256 | Reads work within 14 s, and an erasure takes 1.2 s. Nearly idle: 0.6 cores in all, and 245 MiB and 560 descriptors a node. |
| 4,096 | After 43 s, 3,963 partitions are unreadable. The nodes reach their heap limit, and the ledger cannot be read. |

**Fix.** New partitions are refused if they would give the collectors or the storage nodes a mean of over 256 replicas. One partition for each core of a 64-core collector needs 192. A limit by the memory of each node would need a heartbeat field that a forming cluster does not send yet, and was not built.

**Test.** `TestPartitionsBeyondTheCapacityOfTheNodesAreRefused`.

**Cost.** A new cluster whose `partitions` exceeds the limit waits for nodes, and its controller leader logs why.

**Open.** Reads get 503 while the replicas of new partitions start. A decommission can still leave the other nodes above the limit. 256 partitions were not measured under load.
