# The node splits the oversized request of a gateway

**Problem.** The gateway split by the number of records. [A part could still get a 413](../bugs/gateway-loses-accepted-batches.md), which the Collector discards, and [parts had no IDs](../bugs/gateway-splits-ordinary-requests.md), so equal ones were stored once and others twice. Both followed its 200.

| Option | Verdict |
|---|---|
| The gateway refuses what a node would refuse | Not built. The receiver limits only bytes, and a queue only one measure. The limit on subjects depends on the rules of the cluster, which a Collector does not have. |
| A 503 instead of the 413 | Ten such requests block a signal for ever. |
| The node splits into ranges of a fixed size | Not built. No size is within the limit on subjects. |
| **The node halves a request after its 413** | Chosen. It covers every limit with one rule, and a request within the limits stays one atomic batch. |

**IDs.** The ID of a part is a digest of the whole payload and its range. Rules can change between two attempts, so a range whose halves are stored can then fit as a whole. An empty batch therefore takes the ID of a range first, and the whole gets a conflict. Without that step `TestRetryOfASplitRequestStoresEachRecordOnce` stores records twice. Parts and markers are ordinary batches with IDs, so no message or format is new.

**Ranges.** They were ranges of indexes at first, which [divided traces](../bugs/split-divides-a-trace.md).

**Equal requests.** Two oversized requests with equal bytes count once, also if all their logs have one millisecond. [That case is undecidable](equal-requests-by-payload.md). Storing each arrival would repeat the earlier parts after each 503 of a later one.

**Wrong guess.** We expected the receiver's 20 MiB to keep a body below the 64 MiB of a node. The Collector encodes a request anew, with empty fields: empty logs grow 4 times and empty spans 5 times. So the gateway still splits, at 64 MiB. That gives two parts at most, of different sizes, and takes millions of records without a timestamp.

**What remains.** One record with over 4 million subjects, or above 16 MiB, is refused through a gateway as it is without one. A retry sends the stored parts again. A resource of 10 MiB with 900,000 logs, the most with timestamps that the receiver takes, needed 148 s, and its retry 114 s. By arithmetic, millions of records without one need longer than the 10 minutes of an upload. That request would stay queued and hold one of ten consumers.

**Cost.** A failed attempt and an empty commit for each halving. Each part waits for admission by itself. A node of 0.4.0 discards a request above 250,000 records, as its own gateway did.

**Tests.** With a real Collector, which delivers its queue twice, and `-slow`: `TestGatewaySplitsARequestWithALargeResource`, `TestGatewaySendsDistinctPartsOfARequest`. They replace expected failures that asserted a split by the Collector. Also `TestGatewayKeepsAnExpandedRequestWithinTheBodyLimit` and `FuzzSliceRecords`.
