# A restarted seed stored the retries of its kept batches again

**Found by** the independent check of the changes, on real processes: a restart that forgot kept batches, a regression of the [deletion of copied idempotency records](retry-after-an-interrupted-snapshot.md), and an index that omitted them, which is older.

**How it showed.** A seed with uncommitted batches and an interrupted snapshot restarted after `recover`. Retries turned its 60 kept batches into 120. The restart had to precede the first write of its table, unless the snapshot had enough records for an index run.

**Cause.** The deletion left the `t` key, the offset through which the table is complete, at that of the snapshot. At its next start the seed therefore took the spill that it had built itself for a copied one, and skipped the records of its own entries. And a run claimed to cover offsets at which the seed later wrote other records. We had noted the first case from reading, and then removed the note without a fix.

**Fix.** The deletion lowers the `t` key in the same commit. The runs ahead of that key are deleted before the next write can raise it, also after a crash between the two steps. Both scripts now hold.

**Cost.** Such a seed indexes the records of the deleted runs again, and batches that need the index wait for that. It is the whole table if the copy had merged every run. We did not measure it.

**Tests.** `TestDeleteRecordsLowersThrough` and `TestRecordAtDeletedOffsetIsFoundAfterRestart` fail without the fix, and `restart-of-a-seed-before-its-table-write` does in 7 of 8 seeds. It denies the table space until the restart: a restart after a fixed delay showed the bug in only 1 of 12 runs, and a stalled fsync in 0 of 4.
