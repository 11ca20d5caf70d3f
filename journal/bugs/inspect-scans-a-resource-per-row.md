# `inspect` scanned a large resource for each row

**Found** while verifying [the fix for exports](export-repeats-large-resource.md), after the independent check of clients.

**Symptom.** `tombline inspect` was unfinished after 155 s on 164,000 spans under class paths of 1,000 JARs, with three exports.

**Cause.** For each row, it searched the resource for occurrences and copied its tokens. For a Parquet row it also parsed the JSON of the resource.

**Fix.** The audit of a file keeps the match and the occurrences of each resource and scope above 4 KiB, under a hash of 128 bits with random seeds. They still count for each row. The same spans with two exports now take 15 s on two cores, and 32,000 under resources of 1 MB take 7 s.

**Rejected.** Recognizing a value by its address, which would spare the hash. The decoders reuse their buffers, so another value could pass unaudited.

**Test.** `TestLargeValuesAreScannedOnceAndCountForEachRow`.

**Cost.** The hash remains for each row. An occurrence in a large resource of a Parquet part is listed under `resource.attributes`, not under `body`.
