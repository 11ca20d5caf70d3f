# The selection of evidence took a node to its memory limit

**Found by** an independent tester (a model), on three real processes in memory cgroups of 1 GiB.

**How it showed.** Each node got one trace of 61 MiB at once, with 256,000 empty logs and 5.1 million identities in arrays. No node was killed, but the largest had no margin.

| Build | Peak resident MiB of the largest node, in each run |
|---|---|
| Without [evidence](../decisions/evidence-of-a-divided-trace.md) | 686, 740, 749, 762 |
| With it | 752, 876, 917, 1,005, 1,024, 1,037 |
| With the fix | 686, 691, 762, 774, 799, 829 |

**Cause.** The selection held the digests and namings of up to 4 million subject occurrences. A node leads only one such batch at a time, and the selection ran beside it.

**Fix.** It scans the rows of a part in chunks of 256 KiB, and halves a chunk above 524,288 occurrences. Only a single record gets the full limit.

**Wrong guess.** The first version only lowered the limit, and halved the range of the request. Each large record among many small ones then cost 14 failed scans. One trace of 62 MiB with 18 records of 200,000 identities took over 120 s that way. It takes 42 s without evidence, 96 s before the fix and 56 s with it, in one run each on a busy machine.

**Test.** `TestSelectionOfEvidenceScansFewSubjectsAtATime`, which held 1.4 million namings without the lower limit, and `TestEvidenceComesFromEveryChunkOfAPart`.

**Cost.** Each chunk scans its resource and scope again.
