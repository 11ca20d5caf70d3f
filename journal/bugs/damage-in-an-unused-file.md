# A test damaged a file that the database did not use

**Found by** CI: `TestDamagedChunkIsNeverAMiss` saw no failed lookup. It failed in 8 of about 2,000 further runs.

**Cause.** The test damages the newest table file of a crash copy. A listing of six failures showed a third file each time: the output of a compaction in progress, which the next start discards. The product was right.

**Fix.** The test waits for the compaction before the crash. Its seed, records and assertions are unchanged. 3,600 runs then passed.

**Cost.** None.
