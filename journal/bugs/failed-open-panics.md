# A node whose database fails to open can panic (open)

**Found by** the independent check of the changes.

**How it shows.** A write fails after Pebble has replayed its log. The node sometimes panics instead of exiting with that error. No data is lost.

**Cause.** In Pebble 2.1.7, the flush in `Open` can start a compaction, and a later error closes the file cache without waiting for it.

**No fix was built.** A compaction limit of 0 during `Open` cannot work, since Pebble divides by it and caches it. Its scheduler is not exported, so it cannot be wrapped. A scheduler of our own seemed a greater risk than the lost message.

**Test.** The expected failure `TestFailedOpenLeavesNoCompactionRunning`.
