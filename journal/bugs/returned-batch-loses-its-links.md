# Linked records stayed after a log had returned their naming batch

**Found by** an independent tester (a model): one run of `lost-commit-with-failed-source` served linked records after `completed`. It was [attributed to a discarded batch](backups-confirmed-by-an-empty-replica.md). Its history refutes that: the other people's records of the naming batch were read after the recovery.

**Cause.** Of a partly lost batch, a log sends only the missing rows that no erasure removes. So no leader sees an erased naming record, or writes its marker. The scrub of kept entries derives those links, but ran only after a failed attempt. If the first attempt after the erasure succeeded, the entry was deleted with the last copy of the link. That this happened in the failed run is inferred from the history; the test below reproduces the symptom.

**Fix.** A replica scrubs its entries before it removes one that is partly lost. It acknowledges no erasure until then. That costs one more decoding of the kept entries after such a loss.

**Test.** `erasure-during-the-return-of-a-log` kept 27 to 32 of 255 linked records in 3 of 3 runs without the fix. Its first version passed without it, because no link shard was lost.

**Not covered.** A replica that a log recovery discards, and one of a conflicting history, return rows by the same function and have no scrub. That is from reading, and was not reproduced.
