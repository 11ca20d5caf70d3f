# The gateway's split lost and duplicated logs

**Found by** an independent tester (a model), with a real Collector. The configuration of 0.4.0 stored both requests exactly.

| Request | Fault | Stored |
|---|---|---|
| 8,200 logs with whole seconds, of which the first 8,192 share one | A SIGTERM of the gateway after the first part | 16,392 |
| 16,384 equal logs | None | 8,192 |

**Cause.** A node identifies a request without an ID by its payload, and the split made each part a request. Equal parts look like a retry. A part whose logs share a whole millisecond is stored at each arrival, and the Collector repeats all parts unless all were delivered. The size of 8,192 made splits routine, because the batch processor of an agent sends at 8,192 records or more.

| Option | Verdict |
|---|---|
| An ID for each part | The exporter has only static headers |
| Stamp each record with an observed time | It changes the data, and needs a further component |
| Split at 250,000, the limit of a node | No request that 0.4.0 delivered is split, but a part then exceeds another limit at 17 subjects in each record or a resource of 34 KB |
| **Split at 32,768** | Chosen. An agent's batches stay whole, and a part has room for 128 subjects in each record and a resource of 256 KiB |

**What remained.** Both cases, in a request above 32,768 records, until [the node did the split](../decisions/split-at-the-node.md).

**Cost.** The other limits of a part are reached at a quarter of the size for each record.

**Tests.** `TestGatewaySendsDistinctPartsOfARequest`.
