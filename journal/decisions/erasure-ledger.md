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

## Listing a period

On a fleet with one-core controllers, 10 million erasures and about 100 downloaded exports, `receipt download` for a period with about 350 erasures had not finished after 30 s.

The list decoded the JSON of every chunk from the head back to 31 days before the start of the period, and summaries and receipts page through the list. The 31 days were an allowance for clock jumps, and also a fault: one erasure filed under a clock that was further behind ended the scan and hid all earlier ones. The downloads were a wrong guess. A receipt finds its downloads by key, and the summary, which reads none, was almost as slow.

The list now parses `requested_at` from the first bytes of each chunk, decodes only the chunks of the period, and never stops at a time. A skipped chunk counts as one erasure, plus one for each KiB, towards the 100,000 that a page examines, so a call stays bounded.

The ledger was loaded with `tombline-load services --tombstones 2000000`. Then came 17 downloaded exports of 834,000 spans, the 350 erasures of the period, and for the last row 8 million more. Old and new ran alternately, three times each, on a restarted three-node `tombline dev` with `GOMAXPROCS=1`. The 32 cores were shared (load average 70 to 95), so the times are approximate. All outputs of a command had the same checksum.

| Seconds | Erasures | Decode every chunk | Parse the time first |
|---|---|---|---|
| `erase list` | 2 million | 3.7, 3.8, 3.9 | 0.25, 0.28, 0.24 |
| `erase summary` | 2 million | 3.9, 4.0, 3.6 | 0.30, 0.22, 0.24 |
| `receipt download` | 2 million | 4.4, 3.9, 4.4 | 0.43, 0.33, 0.39 |
| `receipt download` | 10 million | 17.7, 18.7, 17.7 | 0.98, 1.05, 1.25 |

The scan is still linear, and it now includes the chunks that are older than 31 days. Millions of erasures that were filed singly, and so have a chunk each, were not measured. Three designs were not built. A binary search is wrong after a clock jump or a restore. An index by time changes the format and needs a backfill. Time ranges cached in memory need invalidation after restores and snapshots, and the first call would still scan.

## What counts as a repeated request

Ingest treats a batch without an ID as identified by its payload. The ledger does not. After a rule change, the same request means more than it did: it must wait for the backfill. Replaying the old, completed erasure would report completion early. For the same reason of never going back, a replay returns the current status and not the bytes of the first answer, which always say `blocked`.

Each filing command also carries a random token, because the control client repeats a call whose answer was lost. Without the token, the test that loses answers filed its sixth request twice.

## Completion

The completed stamp advances only to a stamp that covers it. Taking the component-wise maximum looks harmless and is wrong: consumers that reported {sequence 10, rules 0} and, after a restart, {9, 5} have not scrubbed tombstone 10 under rules 5.

A progress snapshot takes the minimum over all consumers and tracks their progress. At 1,000 nodes and 12,000 consumers the first version rebuilt two hash maps each time and took 31 ms (load 80). Keeping the index while the cluster map is unchanged brought it to 7.9 ms (load 55); the load differed, so not all of that is the change. Snapshots are spaced by 25 µs a consumer, and none is taken while nothing is open.

On an idle three-node `tombline dev`, four consecutive erasures completed 0.25 to 0.29 s after they were filed.

## Spreading tombstones

Sending 170 MB from the controller to each of 1,000 nodes would be 170 GB from one machine. A node that is 2,048 or more entries behind therefore asks its parent in a tree of fan-out 4, and the controller only if that yields nothing. Single erasures use a wider tree: see [section 12 of the scaling journal](../measurements/scaling.md#12-the-controllers-at-1000-nodes).
