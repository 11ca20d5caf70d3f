# A second loss stored the restored records of a batch twice

**Found by** an independent tester (a model), by reading, then on real processes: three collectors and six storage nodes.

**Symptom.** A row shard was lost, and a retry restored its batch. A follower stopped just afterwards, and the shard of the restored records was lost too. After `recover`, the log of that follower returned them. The next retry stored them again: 20 of 20 and 40 of 40 records were read twice, with and without a drop in the batch. With one loss, each was read once.

**Cause.** A holder knows only the position of its rows, so it stores those of a restoration or of a returned part as the returned parts *of that position*. A retry read only the returned parts of the first position, and so did the holder of the first batch. The path without a drop is older than the [returned parts of a retry](retry-ends-the-return-of-a-log.md).

**Fix.** Whoever reads a part that may be partly lost also ends and reads the returned parts of that part, recursively. That only adds stored rows to those that it subtracts, so it can restore no erased record.

| Option | Verdict |
|---|---|
| A holder returns no restored rows | The run of a failed round cannot tell them from others, and their only copy would be lost. Not built. |
| A part names its first position | It needs a new field in each row. Not built. |
| **End and read the returned parts of each part** | Chosen. |

**Tests.** `second-loss-of-restored-records` and `retry-after-a-loss-of-restored-records` counted 287 to 297 of 255 records in 4 of 4 seeds without the fix. The real processes now read each record once.

**Cost.** One more append and lookup for each part that a later loss covers. A retry that comes before the holder of such a part ends its return, so the records that the retry omits stay absent. No format changes.

**What is left,** from reading. A second `recover` between the lookup of a part and its scan can still let a retry and a holder store the same rows.
