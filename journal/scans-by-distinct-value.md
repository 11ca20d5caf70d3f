# Scans by distinct value

**Problem.** Beside VictoriaLogs, VictoriaTraces and Prometheus on the same 21.6 million records and 13 million points, the geometric mean of 46 on-call queries was 5.8 times the peer's CPU, and three failed. A filter or a group on an attribute built every row and searched its attribute list and resource: 210 to 330 ns a span, against 5 to 22.

`tombline-load bench --only reads` has the data set and the queries. [performance.md](../docs/performance.md#queries) has the result. The figures below are from a machine whose other load changed the CPU time of unchanged code by up to 2.6 times, so most steps are given as shares of a profile.

**Roofline,** estimated from profiles. A page of 423 spans has 13 KB and 120 distinct attributes. Reading and checking it takes about 4 µs, and decompressing its attributes about 5 µs: 21 ns a span. A page of 256 log records decompresses 17 KB of bodies in about 16 µs: 63 ns a record. No evaluation gets below that without another format.

## What was built

| Step | Effect |
|---|---|
| A hint tests each distinct attribute of a page, and each resource of a segment, once. It only has to be necessary, so maps, arrays and slow expressions pass and are left to the evaluator. | `MatchRow` and `FillRow` leave the profile of a filtered count. A quarter of the rest is reading and decompression. |
| A count evaluates one row of each *class*: the rows that are equal in what the query reads. | A count by status code evaluates a dozen rows for each worker. |
| The literals that a regular expression requires are searched first, in the text of a whole page, ignoring case where it does. | `(?i)timeout` fell from 15.3 s to 2.5 s, in a period in which unchanged queries took twice their time. |
| A condition that a dictionary has decided is not evaluated again. | The regular expression on the metric name, 19% of a selector, is gone. |
| A histogram finds a bucket from its neighbor's index. | The binary search is 7% of a percentile. |
| A listing stops when it has every class of a segment; see below. | Metric names: 2,578 ms at first, then 6 ms. Operations: 746 ms, then 12 ms. |
| PromQL and the service graph reuse the rows of their stream, and a series predicts its successor. | 5,302 to 4,557 ms for a sum of 10% of the series, one run each. |

The evaluator still decides every result, so the semantics of keys exist once. `TestScansEqualTheEvaluationOfWholeRows` compares each kind of scan with it on whole rows. While reading for that, a wrong answer was found: the detected level missed an attribute if the query named another one.

### Classes by hash

A class is a 64-bit hash with a secret seed, not an interned tuple. Interning needs a table for each column, shared by the workers, and a bound on each. The hash needs one table for each worker. A billion different rows meet a wrong class with a chance of 2e-6.

**Wrong guess.** The first version put the keys of all conditions into the class. `{service_name=~".+"}` by city and minute then had 780,000 classes and gained nothing. Conditions that a hint has decided are now left out: 1,997 to 896 ms.

**Wrong guess.** A loop over the attributes of each row took 14% of a count, probably in mispredicted branches. One running sum over the page replaced it.

### Listings

| Option | Why not |
|---|---|
| Read the dictionaries | They mix the signals, omit the values that a page stores itself, know no times, and still hold a pending erasure. Each makes the answer wrong. |
| Cache the values of a segment | Another place in which a subject rests, and useless for a part of its time range. |
| Cache the number of classes and the pages on which each was first found | Chosen. |

The number is an upper bound under any time range and mask. A scan that has found as many is complete, and otherwise reads on. It returns only rows that it has read and masked, and the cache holds only page numbers. The first listing after a scrub or a merge is still a scan, and a range that never covers a segment never learns its number.

## Limits

PromQL ran two requests at a time within limits for 1 GiB. The limits now grow with the heap. Each request starts as a small one and moves to the large slots when it needs them. If none is free it gives up its work and waits, because waiting in the middle of a stream would hold a slot of the engine.

A count no longer waits for the end of the scans before it, on the coordinator or on a storage node. With 20 scans of 1 s on one worker, one of 5 ms ends within 0.5 s of simulated time.

The service graph joins the spans in passes over classes of traces.

| Rejected | Why |
|---|---|
| A join within each page, on the storage nodes | The spans of a trace can be in several runs and shards, and the rule for shared span IDs needs all of them. |
| Sampling traces | A rare call would be missing without notice. |

## Not built

- **`rate` and `sum by` on the storage nodes.** The points of a series are in every shard, so no node has two adjacent ones. Packing the points by series on each node would help this data set, which has four points of a series in a segment, but not a cluster with hundreds of shards. It needs [storage by series](read-indexes.md).
- **Faster exports.** The profile is flat: Parquet 41%, of which zstd 18%, the scan 23%, matching and buffering 20%, the transfer 9%.
