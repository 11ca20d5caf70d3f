# Finished exports took a node beyond 1 GiB

**Found by** an independent tester (a model).

**Symptom.** With 220 exports of 245,000 one-span traces, 54 of the allowed 100 million rows, the holder passed 1 GiB, and nearly did so again after a restart.

**Cause.** Each part kept a Bloom filter, its subject fingerprints and the exact hashes of its traces in memory, 12 to 18 bytes a row. The budget counted only the added layers of the Bloom filter.

**Fix.** The budget counts the capacity of every array of a filter. Above an eighth of the Go memory limit, the filter of a finished part moves to `PART.filter`, which each check of new tombstones reads. Above a third, an unfinished part discards its lists: a link tombstone then makes the holder read it, and its filter is rebuilt when it is finished. A damaged filter file is rebuilt too.

**Options that lost.** Refusing exports at the budget lowers the documented limit to about 13 million rows, and does not help a holder that restarts with more. Discarding the lists of finished parts makes every erasure with a link decode all their rows. Hashes of 32 bits still take 800 MB at the limit, with the Bloom filters.

**Cost.** Up to 12 bytes a row on disk, which each erasure reads. The first download of such a part reads its rows for their subjects.

**Test.** `TestFiltersBeyondTheBudgetMoveToFilesAndStillFindErasedRows`.
