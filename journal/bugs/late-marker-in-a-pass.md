# A discovery erased a shared trace through a late marker

## How it showed

An independent tester of the fix for [late links](../decisions/late-links.md) found it. A job sends 9 riders and a summary span, and after that 200 a span of a rider who was erased earlier. With unrelated erasures beside it and no fault, 22 of 5,321 traces lost their summary. 7554404 lost 383 of 9,527, which its rules allowed.

## Cause

The search for a waiting batch flushes the partitions that name its traces. But an ordinary pass also turned pending markers into tombstones, at the last cut of each partition. Those offsets are no consistent cut: one partition had cut the marker while another still held the 9 values. The pass wrote a tombstone that was not shared, and the right one did not undo it. I had seen that both paths settle markers, and wrongly took a duplicate tombstone for harmless.

## Fix

A pass hands the pending markers that it finds to the same search, so every marker is decided after a flush. That costs one flush call to each partition and one more read, for the traces that have a marker. The reproduction then lost 0 of 6,359.

## Test

`TestPassCountsTheUncutValuesThatPrecedeAMarker`.
