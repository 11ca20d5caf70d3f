# The erasure ledger and completion

All figures are from a 32-vCPU AMD EPYC guest that was shared with other work (load average 30 to 80), so the times are pessimistic and only those of one table row ran under the same load.

## Ten million requests

A request that is a row of its own costs at least two keys, and completing it would rewrite one. Instead 128 erasures share one value, their tombstones share another, and nothing is written for an erasure when it completes: one record for each advance of the completed stamp gives `completed_at` by a seek. The values are JSON, apart from the tombstones that every node fetches.

Idempotency keys and references remain one random key each, and they set the cost. `BenchmarkFileBatch` files batches of 10,000 with both, one at a time, through the HTTP handlers of three nodes in one process. The variants of a row ran side by side, 150 batches each:

| Change | Before | After |
|---|---|---|
| Give Pebble a block cache | 941 ms a batch, 364 CPU-s | 722 ms, 259 CPU-s |
| Use the Bloom filters of the last level | 722 ms, 259 CPU-s | 570 ms, 213 CPU-s |
| Read and write the random keys in key order | 506 ms, 219 CPU-s | 499 ms, 191 CPU-s |

I expected JSON to dominate. It was 10% of the profile, and lookups of absent keys were 44%, mostly reading index blocks from files. Pebble charges its memtables to the block cache, so a 32 MB cache with two 16 MB memtables cached nothing. Its `Get` also skips the filters of the last level. Sorting the keys saved 13% of the CPU and no wall time at this size.

The full 10 million, one run each, one batch at a time, with the client and all three nodes in the process:

| Requests | Wall time | CPU time | Go heap a node at the end |
|---|---|---|---|
| Subject only | 4 min 48 s | 438 s | 49 MB |
| With an idempotency key and a distinct reference | 7 min 13 s | 1,551 s | 54 MB |

The heap includes the tombstone set. Pebble's 64 MB of cache and memtables may lie outside it.

## What counts as a repeated request

Ingest treats a batch without an ID as identified by its payload. The ledger does not. After a rule change, the same request means more than it did: it must wait for the backfill. Replaying the old, completed erasure would report completion early. For the same reason of never going back, a replay returns the current status and not the bytes of the first answer, which always say `blocked`.

Each filing command also carries a random token, because the control client repeats a call whose answer was lost. Without the token, the test that loses answers filed its sixth request twice.

## Completion

The completed stamp advances only to a stamp that covers it. Taking the component-wise maximum looks harmless and is wrong: consumers that reported {sequence 10, rules 0} and, after a restart, {9, 5} have not scrubbed tombstone 10 under rules 5.

A progress snapshot takes the minimum over all consumers and tracks their progress. At 1,000 nodes and 12,000 consumers the first version rebuilt two hash maps each time and took 31 ms (load 80). Keeping the index while the cluster map is unchanged brought it to 7.9 ms (load 55); the load differed, so not all of that is the change. Snapshots are spaced by 25 µs a consumer, and none is taken while nothing is open.

On an idle three-node `tombline dev`, four consecutive erasures completed 0.25 to 0.29 s after they were filed.

## Spreading tombstones

Sending 170 MB from the controller to each of 1,000 nodes would be 170 GB from one machine. A node that is 2,048 or more entries behind therefore asks its parent in a tree of fan-out 4, and the controller only if that yields nothing. Single erasures use a wider tree: see [section 12 of the scaling journal](scaling.md#12-the-controllers-at-1000-nodes).
