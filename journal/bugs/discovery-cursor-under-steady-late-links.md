# The discovery cursor never advanced under steady late links

**Found by** an independent tester (a model), by reading. Its cost was not measured.

**Symptom.** The search for markers that the queue lacks runs every 10 to 40 s, from a cursor. While late links kept arriving, each search started where the first had, and so covered ever more rounds.

**Cause.** A pass leaves the markers of provisional entries to their own search, and then kept its old cursor in case the queue lost them. Under steady late links, every pass meets such a marker.

**Fix.** The pass also returns where it has ended. The next one starts there if the queue has removed those entries meanwhile, which it does only after their link tombstones (I14). While the queue lags by more than the interval of the passes, the cursor still waits.

**Test.** `TestPassLeavesOnlyQueuedMarkersOfOtherErasuresToTheirSearch`.

**Cost.** One read of the state of the queue for each pass.
