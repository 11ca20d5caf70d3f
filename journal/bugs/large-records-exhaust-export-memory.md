# Two exports of four large records killed a node

**Found by** the independent check of edge cases.

**Symptom.** Four records of 45 MiB, two exports and one search took a node past 1 GiB.

**Cause.** A heap profile had 925 MB, in about twenty copies of a record: 315 MB of decoded frames in the queues of the exports, which are bounded in chunks; 200 MB in page buffers and 210 MB in a pooled segment writer, which kept the capacity of their largest page; and 150 MB in export blocks.

**Fix.** A page buffer or a segment writer that a record has grown beyond 8 MiB is not kept. A node decodes one frame above 8 MiB at a time for its exports, and one for its streaming queries. An export writes such rows before it takes the next. One part with such a record is rendered at a time.

A target takes its slot for many rows before the slot of the frame. In the other order, the holders of the two would wait for each other. A delegate takes no slot, because two nodes can be each other's delegate.

**Sibling.** Each exported row got a copy of the digests of the tokens of its resource. An export now matches rows in groups of 4 MiB of resources and scopes: the live heap grew by 15 instead of 118 MiB for 300 rows with 5,000 tokens.

**Tests.** `TestBuffersOfALargeRecordAreNotKept`, `TestScanOffsetsVisitsOneLargeRecordAtATime`, `TestLargeRecordIsWrittenBeforeTheScanContinues`, `TestInheritedTokensOfFewRowsAreInMemory`.

**Result.** The case peaks at 609 MiB.

**Cost.** The large records of all exports of a node pass one at a time, at the rate of the export that has the slot. An erasure in a part with such a record waits for the rendering of the others.

**Still open.** The workers of a storage node can each decode a large page at once.
