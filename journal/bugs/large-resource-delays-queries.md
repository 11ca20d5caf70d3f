# Batches with a large resource were acknowledged faster than they were built

**Found by** the independent check of clients.

**Symptom.** 600 batches of 1,000 spans under a resource of 1 MB all got 200 within 5 s, and became queryable 40 to 69 s later.

**Cause.** A segment stores a value above 4 KiB in each page, and a page of such rows has one row. So each batch was 1 GB of work for the build, while the cuts and the admission counted 1.1 MB.

**Fix.** An eighth of those bytes, and 8 bytes for each inherited token, count towards the size of the range, and towards the unbuilt bytes of the node. The first version counted 2 bytes, and only for the range, so several partitions together still admitted too much. A batch with such values checks the admission again when it is proposed, because no memory budget limits how many pass it together. With that first version, 318 batches of the reproduction got 200 and were queryable 3 s later; the others got 503.

**Not built.** Dictionary entries of any size. That would end the cost, but changes the segment format and the bound on a decoded page that every reader relies on.

**Tests.** `TestBatchesWithALargeResourceAreCutByTheirWork`, `TestLargeResourcesCountAsUnbuiltBytes`.

**Cost.** Earlier cuts and 503s for such senders. The work, and the disk space of an incompressible resource, still grow with the rows, up to the limit of 1 GiB a request.
