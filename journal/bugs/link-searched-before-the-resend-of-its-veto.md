# A link was searched before the identities that protect its trace had returned

**Found by** an independent tester (a model), on real processes, in the change that [returns the batches of log files](lost-storage-ignores-log-files.md).

**How it showed.** A trace has 10 riders and 3 unnamed records, each in its own batch, across three partitions. Both storage disks are destroyed, an eleventh rider is erased, and `recover` runs. All batches are resent, but the unnamed records of the shared trace are absent: in 3 of 3 runs in which every partition had lost its batches. With the erasure filed after the resend, all stay. In the simulation, a vetoed mention erased its trace in the same way.

**Cause.** The erasure turns the naming record of a kept batch into a derived link. Its search waits for storage, so it starts the moment the last partition is recovered, and races with the resends. The derived link carries the protection of its own partition only.

| Option | Verdict |
|---|---|
| Hold every search until the resends have ended | A resend with a pending marker waits for a search, and an erasure would wait for disk space again. Not built. |
| Let a partition leader add its kept batches to its unstored link rows | Misses the batches that only a follower has, and the discovery of an erasure that is filed during the resend. Not built. |
| **Return their link rows with the derived links of the node** | Chosen. It needs no new message. |

**Fix.** A replica decodes the link rows of its committed kept entries when a search first asks, and before it removes a resent one. It holds them in memory for 10 more minutes, because a search reads the stored link rows first. It returns only unerased subjects and Shared markers. Searches for derived links already read all nodes. The others do so for an hour after their node has first seen a new loss in the cluster map.

**Cost.** Nothing without a loss, but one more decoding if a derived link is searched while a replica has kept entries. In that hour, a search that would erase a trace makes one more call of each node.

**Limits.** A holder that restarts between the two reads of one search forgets what it has resent. A search other than one for derived links skips a node that is down. The entries of a discarded log are read only [after a loss of storage or shards](released-log-vetoes-nothing.md).

**Tests.** `lost-storage-of-protected-traces` and `lost-storage-of-protected-traces-of-a-stopped-log` counted 1 of 6 unnamed records in 4 of 4 seeds each.
