# A resource above 4 KiB cost its size and its tokens for each row

**Found by** the independent check of clients.

**Symptom.** 8,192 spans under a class path of 550 JARs got a permanent 413. With 300 JARs they passed, 22 MB of them took 12 GiB of disk, and builds lagged until reads stopped.

**Cause.** No dictionary took a value above 4 KiB. Each row then had its own page, with a copy of the resource and an index entry for each of its tokens. Three earlier fixes had limited or throttled that work, and one of the limits was below what a Collector sends.

**Fix.** A dictionary admits every larger value that three rows use. Readers never had a limit on an entry, so the format is the same. A block ends beyond 512 KiB by skipping IDs, so that a lookup reads little. A page ends at 4 MiB of such entries, counted for each row, which keeps the bound that readers rely on. The matcher keeps the findings of large fields between calls, because scrubs and rounds match one row at a time. The limits of a request rose from 1 to 8 GiB of inherited bytes, and from 8 to 134 million inherited tokens.

**Rejected.**

- A byte limit for large entries, with the pages as the fallback. A run or a merge combines the resources of a whole fleet, so the old cost would return there, for millions of acknowledged rows. The input is limited instead: a range is cut earlier, a round shrinks, and a merge ends before the input that exceeds 32 MiB.
- Admitting every large value. Metrics under a large scope have one each, and would fill the memory without saving a byte.

**Result.** Three nodes with a Go memory limit of 614 MiB, 550 JARs, one run each.

| Batches | Queryable after | Segments, all copies | Peak memory |
|---|---|---|---|
| 30 of 8,192 spans, 20 MiB | 1.1 s | 47 MB | 139 MiB |
| 1,500 of 100 spans from as many pods, 131 MiB | 1.7 s | 148 MB | 609 MiB |

Both were regrouped, and the erasures of a rider and of an ID in one resource left the exact counts.

**Tests.** `TestLargeResourcesAreStoredOnceAndErased` (7.8 MB before, under 0.34 after), `TestBatchWithALongClassPathIsStored`, `TestMergeEndsWhereItsLargeValuesExceedTheLimit`, `TestRoundShrinksUntilItsLargeResourcesFit`. Four older tests reached a limit through the copies of a resource, and now reach it with other input.

**Cost.** A shard with over 32 MiB of distinct large resources in a window stays in several blocks. After a rule change, a round looks up every token of a resource for each row.

**Still open.** Exports have [their own entry](export-repeats-large-resource.md). The 32 MiB of a page or a trace count the resource for each record too.
