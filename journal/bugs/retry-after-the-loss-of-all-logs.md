# After the loss of all logs, every retry was stored again

**Found by** a review of the known issues. The [earlier entry](retry-after-a-log-recovery.md) said that no disk has the idempotency records then. That was wrong: storage had the last 4 MiB.

**Symptom.** Three log disks were destroyed. After `recover`, the retry of a batch of a few seconds ago was stored twice, and the drop counts restarted at 0.

**Cause.** Only a log with a seed imported the outcomes of storage, and storage kept too few for a sender that was offline.

**Fix.** A new log imports them too, before it answers a batch. Storage keeps them for 7 hours or the retention, in at most 16,384 files a replica. That also covers a seed from an older snapshot. If the first storage replica has a gap, as one that was rebuilt does, the import also reads the others. It commits once for each file, and cuts the log every 10,000 records.

Outcomes from before an earlier log recovery are left out. Storage writes them before it takes the segment, so they can confirm a batch that this recovery has lost.

**What is left.** A retry is stored again, and drop counts are lost, if every log and the outcome files are gone: the batch is older, each storage replica was lost or rebuilt since, or an earlier log recovery lies between. The last seconds of a spill whose log is unreadable have no outcomes either. Rows hold no ingest ID, so [nothing that survives decides](../decisions/losses-beyond-two-disks.md#a-retry-after-a-log-recovery) such a retry. Keeping the files for 30 days would narrow that, and was not built: at 30,000 batches a second they would take about 6 TB a copy, and their import would stop a partition for hours.

**Result.** On six processes, 70,000 batches kept their positions and were stored once. The first answer came 2.4 s after `recover`.

**Tests.** The scenario `retry-after-the-loss-of-all-logs` and `TestOutcomeFilesExpireByTheArrivalOfTheirBatches`. Expected failure: `known-issue-retry-after-the-loss-of-all-outcomes`.

**Cost.** About 80 bytes for each batch of the last 7 hours on each storage replica. After such a recovery the partition answers 503 during the import, which takes one commit for each file.
