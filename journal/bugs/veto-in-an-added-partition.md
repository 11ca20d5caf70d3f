# An erasure missed the veto in a partition that was added during its pass

**Found by** the history check of `retry-of-the-tail-beside-restarted-controllers`, as `missing_record` in 3 of about 190 runs. It was not shown on real processes.

**Symptom.** A dropped mention erased the unnamed records of another rider's trace, although an identity had been acknowledged before it. It takes no fault: an erasure, and added partitions within the next cut interval.

With the seed 10, the same build failed again in 2 of 199 runs. Both histories have one order:

| Event | First run | Second run |
|---|---|---|
| The erasure gets its 202 | 11.90 s | 12.09 s |
| Three added partitions have their first leader | 12.82 s | 13.27 s |
| The identity is acknowledged in an added partition | 15.842 s | 15.586 s |
| The mention is dropped in partition 0 | 15.859 s | 15.610 s |

**Cause.** A discovery pass takes the map at its start, and then waits for the erasure entry of each partition, under load until the next cut. So it can read a mention that is seconds younger than its map. The second read, which must prove that no identity precedes the mention, used that map and never asked the added partition.

The marker's own search has a current map, and its veto masks the marker from the pass. So only the markers of the last milliseconds before the cut were misjudged, which made the failure rare. The same map served the second read for a stored mention, a receipt and an export, and the search for retained links. It could also hide the ninth value of a shared trace. By reading, 0.4.0 resolves the markers of a pass in the same way. Rounds compare the partition count at each flush.

**Wrong guesses.** The wait for the listing of link rows (2db9d77c), the rule change that followed by 50 ms in the first history, and a repair by the changes for new partition leaders. None is involved. Delaying each pass by 8 s did not amplify it: about 25 seeds passed.

**Fix.** `ResolveMarkers` has no map parameter any more. It and the second read take the map when they start, on the controller leader from the registry. The holder of an export has only its own map, which can lag. Its second read fails, and is repeated, while that map has fewer partitions than the last round, or than the registry had after the flush of the export. The registry reports that count from cluster version 3.

**Rates.** Just before the fix, the first scenario failed in 1 of 152 runs with the seed 10, in the same order, and in none of about 215 other seeds. With the fix, 275 runs with the seed 10 passed.

**Tests.** `TestReadAfterAMentionCoversAPartitionAddedSinceTheStartOfThePass` failed for a stored mention, a dropped one and a receipt, and `TestExportConfirmsNoMentionWhileItsNodeLacksAPartition` for an export. The scenario `mentions-after-added-partitions` lost 1 to 10 of 1,500 records in 7 of 10 seeds, and passes 50 of 50 with the fix. Its first version, with one sender, lost records in 3 of 10.

A pass also kept the rules of its start, which is [fixed](rules-change-during-a-pass.md).
