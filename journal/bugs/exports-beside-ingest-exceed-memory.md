# Eight exports beside ingest took a node past 1 GiB

**Found by** the independent check under stress.

**Symptom.** With 200,000 records a second on nodes of one core, eight exports of 10 million spans took their holder past 1 GiB within seconds.

**Cause.** Each export had written only 300,000 rows, but the eight held about 450 MB: the filters of their parts, which are sized for all rows at the start, and the pending blocks of 64 parts each. Nothing checked the memory of the node before that.

**Fix.** An export of over 250,000 rows or 8 parts takes a start slot, of which a node has one for each 256 MiB of its Go memory limit. It then waits while the live heap is above four fifths of that limit, and fails after 10 minutes of that. It holds the slot for at most a minute, so the next one sees its memory and no slow export blocks the others. A waiting export is `running`, with a `reason`.

**Rejected.** A 503 while memory is low: all eight are admitted before any has allocated. Pausing running exports: all would pause with their memory, and none would finish. Smaller filters make each erasure read whole parts.

**Test.** `TestLargeExportWaitsForMemory`.

**Result.** The case peaks at 761 MiB. After its 80 s, two exports were writing and six were waiting.

**Cost.** On a node of 1 GiB at most two large exports start in a minute, and later ones can fail for memory while earlier ones are held. A node without a memory limit is unchanged.

**Still open.** An export that has started is not stopped. One near the limit of 100 million rows needs 400 MB for its filters alone.
