# The retry of a moved resent batch was stored twice

**Found by** the work on [the retry of a partly lost batch](retry-of-a-partly-lost-batch.md). It has not been shown on real processes.

**How it showed.** A batch returned after an unwitnessed restore. Its slot moved, or all its logs were lost. `recover` then gave up other records of its shard, and the retry stored the intact batch again.

**Cause.** A resent batch keeps the position of its first answer. Only the log offset of its idempotency record located its rows, and an import replaces that offset. The restoration found no row, and took all for lost.

| Design | Verdict |
|---|---|
| A second position in the idempotency record | It changes the chunks, the log entries, the streams and the outcomes of storage. Not built |
| A second record when the entry is applied | Replicas that replay a log of 7554404 from different checkpoints would have different tables. Not built |
| The resender stores the position afterwards | It doubles the round trips of a resend, and is not atomic. Not built |
| The leader logs an entry without rows directly before the batch | Chosen |

**Fix.** That position entry has an ordinary idempotency record, whose ID follows from the ID and the first answer of the batch. It is in the same slot, so every import copies it. A restoration looks it up, and reads the next offset. If the batch does not commit, its next resend writes a newer record.

**A second bug, found in the review of this fix.** The restoration also read the position of the first answer. If the new history had put another batch there, it found foreign rows and restored nothing, so the retry got a 200 with 360 of 400 records stored. With a position entry, it now skips that position. `retry-of-a-partly-lost-resent-batch` failed in 5 of 8 seeds before, and in none of 4 after.

**Cost**, not measured. One entry of about 45 bytes and one idempotency record for each resent batch, and one lookup for each retry after a partial loss. No format changes.

**What is left**, from reading. The duplicate remains possible for a batch that 7554404 has resent, and if Raft logs a membership change between the two entries.

**Tests.** The scenarios `retry-of-a-moved-resent-batch-after-a-partial-loss` and `retry-of-a-resent-batch-after-the-loss-of-its-logs`. Each counted 2 records instead of 1 in 3 of 3 seeds without the entry, and passed 6 of 6 with it.
