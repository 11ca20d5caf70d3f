# An export copied a large resource for each row

**Found** while verifying [the fix for segments](large-resource-stored-per-row.md), after the independent check of clients.

**Symptom.** An export of 164,000 spans with a class path of 1,000 JARs was still running after 100 s.

**Cause.** Each pending row had a copy of its resource and of that resource's tokens, so a block of 256 KiB held two rows. Each block then stored the resource, and each row added its tokens to the part's filter.

**Fix.** The rows of a block share resources and scopes above 4 KiB, and wait without subjects. Such a block takes up to 4,096 rows and 6 MiB of those values, grouped by resource. Writers and readers match and render it in chunks, which bounds their memory as before. A batch already shared equal values, so the format is the same.

**Rejected.** Keeping only the earliest erased token of a resource, as ingest does. Filters and receipts need all tokens.

**Result.** 163,840 spans of 20 pods on three nodes, one run on an overloaded machine: Parquet took 23 and 27 s and 13 MiB on the holder, OTLP JSON 32 s and 137 MiB. Before, Parquet had 88,821 rows and 1,372 MiB after 40 s. The erasures of a rider and of an ID in one resource left the exact count.

**Still open.**

- If more large resources alternate than a block holds, each is stored for about every row. A dictionary for each part would need a new format. `TestExportStoresManyAlternatingLargeResourcesForManyRows` is the expected failure.
- A scan sends the resource with each page, and the matcher copies its tokens for each row.

**Cost.** Rows with a large value are matched twice. The unfinished blocks of an export hold up to the size of one of its lookup batches in such values.

**Tests.** `TestExportStoresALargeResourceForManyRows`, `TestErasuresReachRowsThatShareALargeValue`.
