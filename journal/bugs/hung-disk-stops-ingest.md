# One hung storage disk stopped all ingest

**Found by** an independent tester (a model).

**Symptom.** The writes of one of three storage nodes did not return. Its replicas stayed active, the spill grew to its quota, and then every batch got a 503, with a health of `safe`.

**Cause.** Only a write that returned an error was reported. A new replica also waited without a timeout for a source that had to scrub before it could send.

**Fix.** A [monitor of the filesystem](../decisions/stalled-links.md#disks) reports writes that do not return as write errors, for log and storage replicas. A copy leaves a source that sends nothing.

**Tests.** `TestOnlyADirectoryWithoutAnyFinishedSyncIsStalled`, and the scenarios `partial-hung-disk-*`.

**Cost.** Two uncontended lock operations for each write and fsync.
