# A node whose database fails to open can panic

**Found by** the independent check of the changes.

**How it shows.** A write fails after Pebble has replayed its log. The node sometimes panics instead of exiting with that error. No data is lost.

**Cause.** In Pebble 2.1.7, the flush in `Open` can start a compaction, and a later error closes the file cache without waiting for it.

**Rejected.** A compaction limit of 0 during `Open` cannot work, since Pebble divides by it and caches it. Its scheduler is not exported, so it cannot be wrapped.

**Fix.** A scheduler of our own grants no compaction until `Open` has succeeded. That was only half of it: the flush also starts the collection of table statistics, which panicked in the same way. So a first `Open` without statistics flushes the log and is closed, and the second adds no table.

**Cost.** A second open of each database at a start.

**Test.** `TestFailedOpenLeavesNoCompactionRunning`, which now also counts the tables of a failed open. It failed in 5 of 5 runs before, and in 0 of 60 now.
