# An export copied a large resource for each row

**Found** while verifying [the fix for segments](large-resource-stored-per-row.md), after the independent check of clients.

**Symptom.** An export of 164,000 spans with a class path of 1,000 JARs was still running after 100 s.

**Cause.** Each pending row had a copy of its resource and of that resource's tokens, so a block of 256 KiB held two rows. Each block then stored the resource, and each row added its tokens to the part's filter.

**Fix.** The rows of a block share resources and scopes above 4 KiB, and wait without subjects. Such a block takes up to 4,096 rows and 6 MiB of those values, grouped by resource. Writers and readers match and render it in chunks, which bounds their memory as before. A batch already shared equal values, so the format is the same.

**Rejected.** Keeping only the earliest erased token of a resource, as ingest does. Filters and receipts need all tokens.

**Result.** 163,840 spans of 20 pods on three nodes, one run on an overloaded machine: Parquet took 23 and 27 s and 13 MiB on the holder, OTLP JSON 32 s and 137 MiB. Before, Parquet had 88,821 rows and 1,372 MiB after 40 s. The erasures of a rider and of an ID in one resource left the exact count.

**Still open.**

- Resources that alternate beyond the memory of the second fix, below.
- A scan sends the resource with each page, and the matcher copies its tokens for each row.

**Cost.** Rows with a large value are matched twice. The unfinished blocks of an export hold up to the size of one of its lookup batches in such values.

**Tests.** `TestExportStoresALargeResourceForManyRows`, `TestErasuresReachRowsThatShareALargeValue`.

## Alternating resources

Regrouped rows are ordered by rider, so the resources of a fleet alternate. Beyond what a block holds, each row was matched and stored with its own copy.

**Fix.** Such rows first wait in memory, by their resource, which is compressed. They pass on one resource at a time when they reach the size of a lookup batch, 19 MiB on a node of 1 GiB. For 80,000 spans of 400 pods with 550 JARs, one run each, a Parquet export took 5 s and 6 MiB on its holder, and before 36 s and 79 MiB.

**Rejected.** Larger blocks, which every reader of a part would have to hold.

**Still open.** The gain ends where the compressed resources exceed that memory. By arithmetic it also shrinks with the number of parts, because each takes its own copy from each pass. A complete fix needs a dictionary in the scan protocol and in each part, and a sort on disk that erasures reach. It was not built: such an export is slower and larger, but complete, and a sort on disk would be another place for erasures to reach. `TestExportOfMoreAlternatingResourcesThanItCanSortIsComplete` asserts that, and `TestExportSharesAlternatingResourcesThatExceedItsMemory` is the expected failure of the size.

**Cost.** That memory, for an export with such rows. They appear later in its `row_count`, and one core matches them.

**Tests.** `TestExportStoresManyAlternatingLargeResourcesForManyRows`, formerly the expected failure, and `TestErasuresReachRowsThatWaitToBeSorted`.

## More resources than the memory holds

**Fix.** The export scans its rows up to 8 times. Each scan takes the large resources that fit three quarters of the memory of the sort, and skips the rows of the others before their owners are looked up. The plan fixes the rows, so each is in one scan. Nothing new reaches the disk, so erasures have no further place to reach. `TestExportSharesAlternatingResourcesThatExceedItsMemory` passes, with 100 resources of 80 KB and 3 MiB for the sort.

**Cost.** A scan for each 14 MiB of compressed resources on a node of 1 GiB, also if they do not alternate, and so more time in which records can expire. Data points are exempt. The time was not measured on real processes.

**Still open.** The eighth scan takes all that remain, because a resource for each row would otherwise need scans without end. And the sort still passes on its rows whenever those fill it, so among millions of rows each part gets a copy from each flush. Fewer resources for each scan would trade that for more scans, which was not tried. `TestExportSharesResourcesThatAlternateAmongManyRows` is the expected failure.
