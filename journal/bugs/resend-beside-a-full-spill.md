# Diverged storage and a full spill waited for each other

**Found by** the independent check of the changes. The [repair of diverged storage](storage-of-a-lost-history.md) had caused it.

**Symptom.** The spill was at its quota when the diverged storage replicas returned. Reads, ingest and erasures stopped with every node up.

**Cause.** Storage takes no segment until it has resent its batches, and the leader refused those until storage had drained the spill.

**Fix.** A resent batch is exempt from the quota and the reserve. It is refused only if it would take the space that the log needs.

**Test.** The scenario `rollback-behind-storage-and-full-spill`.

**Cost.** A spill can exceed its quota by the size of the lost history. If the disk cannot hold that, the wait lasts until space is added.
