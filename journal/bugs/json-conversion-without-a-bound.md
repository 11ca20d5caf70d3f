# One invalid JSON request took 1 GiB

**How it showed.** An independent tester (a model) found it on real processes. A body of 64 KB in gzip, with 33 million numbers in the place of the resources, took a node to 1,107 MiB.

**Cause.** Each element of 2 bytes became 16 of protobuf. The limits on bytes and records applied after the conversion, and the budget assumed a factor of 2. Valid lists of buckets grow 4.5 times.

**Fix.** The conversion stops at the limit on records, and at a size that the caller has reserved. Ingest starts with the size of the JSON, and reserves four times as much before it starts again, up to the limit of a body. The same request now peaks at 143 MiB.

**Test.** `TestJSONConversionStopsAtItsLimits`.

**Cost.** JSON whose protobuf form is the larger one is converted up to three times. With over 250,000 defective records the status is 413 instead of 400.
