# A collector with a full disk could not be drained

**Found by** the independent check of recovery.

**Symptom.** The node exited with 1 at each of about 30 restarts, kept its files, and blocked erasures.

**Cause.** Each step that frees space wrote first. Destroying a log replica began with a write to Pebble, which waits for space and cannot be interrupted; so did closing one. The wipe began with a new identity file.

**Fix.**
- The files of a replica are deleted first, and it then counts as destroyed. Its empty directory stays until the idempotency table is deleted too. One replica that cannot be removed holds back no other.
- Writes to the idempotency database fail with `ENOSPC` before they reach Pebble if the disk lacks the space.
- On a full disk a quarantine or wipe is written over the blocks of `identity.mirror`, which is then renamed to `identity`.

**Rejected.** A ballast file, or deleting the mirror to make room: the program that filled the disk takes that space first.

**Tests.** `TestRemovalNeedsNoFreeSpace`, `TestCommitIfSpaceFailsWithoutAnEffect`, `TestDecommissionIsRecordedOnAFullDisk`.

**Cost.** One `statfs` for each write of an idempotency table. The check can lose a race with another program, and does not see a quota; the write then waits as before, and is reported. On a copy-on-write filesystem the overwrite needs space too.
