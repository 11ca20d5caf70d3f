# A round failed if it lost both replicas of a partition

**Found by** [the check of frequent restarts](../decisions/lost-sources.md#relayed-slices), where it caused five of eight failed rounds.

**Cause.** Each join read the link rows of every partition, because any may hold the ninth value of a trace. But that matters only for stored owners.

**Fix.** Once the source and every other replica of a partition are lost, the remaining joins give no owners, as those of a round without a lookahead do. Their link rows get late markers, and discovery decides with all evidence. Joins that have already read every partition keep their owners. A replica that responds with an error still fails the round. A node of 0.4.0 would ignore the new field and give owners, so this starts at cluster version 3.

| Option | Verdict |
|---|---|
| A restarted node scans link rows for the current round | Not built. It needs a second `prepare`, under a stamp that it may have passed, and does not help while both nodes are down. |
| Omit the owners after the loss of any source | [Rejected earlier](../decisions/lost-sources.md#design): about one round in 15. |
| Omit them only in a backlog | Not built. It is a second rule for a rare event. |

**Tests.** `TestRoundCommitsAfterBothReplicasOfAPartitionRestart` was the expected failure. It now covers each pair of nodes at the scans and the joins, with a ninth value in each partition, and fails if the joins give owners. Its earlier checks, which expect owners, are in `TestRoundWithoutAPartitionFailsBelowClusterVersion3`. The scenario `lost-partitions-in-rounds` provokes three such rounds among erasures.

**Check.** An independent tester (a model) killed both replicas after the plan of a round, on 6 and 8 storage nodes, and those rounds committed without owners. Dry runs, exports, erasures and receipts of linked, vetoed and shared traces were exact, also after the links had expired. With the only identity in the lost partition, an export lost the linked records after retention had removed the stored ones. The test had dropped its checks that the shards regain two holders and that every node releases the round, and has them again.

**Cost.** The link rows of such a round stay for the retention, and erasures find its records by trace. One field of the request of a join.

**Open.** Rounds still fall behind under frequent restarts, because each leaves the rows of its lost sources. The check on real processes was not repeated: this saves about one round of eight, which is within its spread.
