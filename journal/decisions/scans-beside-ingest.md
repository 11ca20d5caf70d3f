# What a light read load costs a storage node

## Problem

On 54 one-core storage nodes at 3.1M records/s, with 12 minutes of retention, scans took 34% of the storage CPU and starved the rounds. The reads were one lookup a second, a search every 10 s, and `verify` with one read a second.

## Reproduction

Two storage processes with one core each took the same 57,000 records/s a node and the same reads for 8 minutes, on one machine. **Scans were 15% of their CPU in the last two minutes, not 34%,** and the locator and discovery under 1% together in minutes 2 to 4. Here every file is in the page cache, and neither rounds nor scrubs lag. No profile of the fleet was at hand, so its causes are inferred.

Each kind of request then ran alone on those stores. The figures are CPU ms of both nodes, the mean of six requests, or of three with the page cache emptied before each. They are one run on a shared machine, on two stores from the same load. The rates are estimates.

| Request | A second | Before | After | Cold, before | Cold, after | MB from disk, before; after |
|---|--:|--:|--:|--:|--:|--:|
| Loki selector | 0.01 | 2,020 | 109 | 2,620 | 204 | 718; 74 |
| Prometheus selector | 0.01 | 250 | 87 | 356 | 141 | 65; 26 |
| Count of a service by second | 0.17 | 14 | 2.4 | 72 | 2.5 | 107; 0 |
| The same for 5 s | 0.33 | 12 | 4.1 | 34 | 9.7 | 5; 2 |
| Search of a service by time | 0.4 | 9.7 | 7.0 | 31 | 11 | 7; 3 |
| The same by an attribute | 0.13 | 132 | 122 | 556 | 221 | 210; 65 |
| Count of a service by an attribute | 0.04 | 104 | 89 | 458 | 168 | 223; 66 |
| Count by service | 0.03 | 34 | 24 | 214 | 53 | 33; 8 |
| Rare text | 0.03 | 628 | 632 | 1,297 | 1,210 | 371; 367 |

**With a warm page cache the whole load gains little.** Repeated with every change, scans took 6.5, 7.7 and 8.5 CPU-s in the last three periods of two minutes, against 6.6, 9.0 and 9.7. The last is 11% of the CPU. The fleet run was not repeated for this page.

A lookup of an absent trace or rider takes 2 ms. The requests by an attribute and by text read rows in proportion to the checker's records and to the share of the limit, so each of 54 nodes has much less of them than each of two.

## Causes and changes

| Cause | Change | By itself |
|---|---|---|
| The label `service_name` also matches other keys and values that are no strings, so it read every page and every resource. | A header byte says whether the file has such a resource. A selection names up to 32 services, which also serves `job` and `=~"a\|b"`. | Loki 2,020 to 121 ms |
| A time table has 4 bytes a row of all services. One service read all of it, and decoded a service block and totals in each file. | The cache keeps service blocks, their totals, and the cells of a service with up to 4,096 rows. It loads those cells once the reads without them add up to the whole table. | Count by second: 37 MB to 0.2 |
| Only the summary frame was prefetched. The read of the detail frame after it looked sequential to a kernel with 8 MiB of readahead. | Pages that the index lists for a service are prefetched whole. | Cold search by an attribute: 508 to 268 ms, 180 to 70 MB |
| One loaded block counted as its whole dictionary, so the cache held about 20 runs. | Only loaded blocks count. | 3% fewer reads with about 100 files |
| A count searched the indexes of each file for every pending subject and trace. | For a rare service it examines only the pages of that service. | 200,000 rows, 20 subjects and 1,000 traces, alternately: 393, 563 and 378 µs to 144, 235 and 139 |

## Rejected

- **`FADV_RANDOM` on segments** (one option in `cachedFile.acquire`). After the change to the prefetch it read 15 to 70% less from the disk for a search or count, but saved no CPU: 285 against 268 ms, and 1,300 against 1,222 for text. Merges would have needed their own readahead.
- **The flag for the label in the Bloom filter of a page.** A page of many services saturates it. Data points use the exact flag of `service.name` instead. The price: a count of points by service reads the pages of a segment in which a point has the attribute `service_name`.

## Left

- Text has no index. Two thirds of its profile is decompressing and searching the bodies.
- One resource whose `service.name` is no string takes the index from the labels of its whole segment.
- A lookup reads an index block of each segment that is not regrouped, so a backlog makes lookups dearer.
