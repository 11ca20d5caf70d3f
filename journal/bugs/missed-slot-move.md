# A node that had missed a slot move refused batches without the controllers

**Found by** the independent check of the core.

**Symptom.** A node was paused during `add-partitions`, and the controllers then died. 15 of 40 batches through that node got 503 for as long as they were retried.

**Cause.** Maps come only from the controllers. A new partition passed batches to the old one until it had opened their slots, but the old one passed none to the new one after sealing them.

**Fix.** Both do. A passed batch is not passed again, because its slot is closed in both partitions for a moment. The logs still decide where a slot is open, so a retry is stored once.

**Test.** `TestRegressions/missed-slot-move`.

**Cost.** One more hop for those batches, and the new call `partition.append_moved`.
