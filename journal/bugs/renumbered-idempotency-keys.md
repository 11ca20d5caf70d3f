# A renumbered erasure lost its idempotency key

**Found by** the independent check of recovery.

**Symptom.** After a backup was added whose sequence the cluster had used again, a repeated request filed a second erasure.

**Cause.** The restore did not remember the new sequence, so it dropped the key. It also dropped the downloads that the receipt must list, and the keys of all batches in a forked backup.

**Fix.** The restore records the shift of each renumbered chunk, and maps request keys, batch keys and downloads through it. A restore that an earlier release began replays without that.

**Test.** `TestBackupOfAnotherHistoryIsKeptAndKeepsItsIdempotencyKeys`.

**Cost.** One key `e/renumbered/` for each renumbered chunk.
