# A deleted log file stopped its partition

**Found by** the independent check of durability.

**Symptom.** About 10 s after the oldest file of a running leader's log was deleted, its batches and all queries got 503, and erasures blocked.

**Cause.** The compaction retried the removal of that file for ever, on the goroutine that also builds the segments.

**Fix.** A file that is gone counts as removed; the directory is still synced. The stores, exports and idempotency indexes did that already. Any other removal that keeps failing is [reported](lasting-write-errors.md).

**Test.** `TestCompactionAcceptsAFileThatIsAlreadyGone`.

**Cost.** None.
