# Speed of exports

## Problem

An export of 10 million rows should take 20 s on four cores, and took 40 s on a busy machine. On 100 one-core machines it took 141 to 632 s, and exports of a few hundred rows were not ready after three minutes.

## Many nodes

An export counted its rows for up to 30 s, then read four partitions at a time, and rendered its parts through slots that a large export occupied. Now it flushes 512 partitions at a time, counts for at most 5 s, and reads two partitions on each storage node, 128 in all. A part of up to 2 MiB takes no slot.

With 600 partitions on 30 storage processes of one machine and almost no data, a small export took 1.0 s before and 0.7 s after (one run each). So the steps by themselves were cheap. They were slow on nodes that were merging: [merges-under-erasure.md](merges-under-erasure.md) has those runs.

A later run on 100 machines still had exports that were not ready after five minutes, beside queries that were overloaded. A scan's turn on a storage node lasted 2 ms, but that of a stream one page. With turns of equal length, an export of 2,676 rows beside 30 looping searches on three one-core nodes took 3.7, 3.8 and 3.5 s instead of 41, 40 and 39 s (alternating runs, this change alone).

## Roofline

A lean span is 284 bytes of Parquet values and 55 compressed. The roofline is an estimate from 390 MB/s for zstd, 980 and 2,550 MB/s for MinLZ, 1.5 GB/s for SHA-256 and 0.9 ns a byte for a buffered write. The profiles are of 10.1 million spans on three nodes that share four cores, at a load average of 50 to 60 from other jobs.

| µs of CPU a row | Roofline | Before | With the direct writer |
|---|--:|--:|--:|
| Read pages and send | 0.35 | 0.84 | 0.70 |
| Receive, and remember positions | 0.15 | 0.55 | 0.56 |
| Subjects and source files | 0.45 | 1.29 | 0.98 |
| Text, dictionaries, reading the source, writing and hashing the file | 0.5 | 3.32 | 1.69 |
| zstd | 0.73 | 1.34 | 1.15 |
| Download, runtime and the rest | 0.1 | 0.78 | 0.51 |
| **Total** | **2.3** | **8.1** | **5.6** |

## Each change

One run each, on that machine. Each row includes the ones above it.

| Change | Elapsed, s | CPU-s | Its own effect in the profile |
|---|--:|--:|---|
| Before | 33.8 | 86 | |
| A worker for each CPU instead of three in four, cached scope details, JSON in one pass, no bounds of random columns, and a faster subject matcher from the ingest work | 22.7 | 68 | Details 0.61 to 0.16 µs, attributes 0.33 to 0.23, subjects 0.47 to 0.19 |
| In the same run: a Go map from resources to their JSON (**failed**) | | | 0.40 to 0.63 µs |
| A direct-mapped cache instead (**failed**) | 21.5 | 67 | 0.47 µs |
| In the same run: one lookup in the set of seen positions for each trace (**no clear gain**, removed) | | | 0.22 to 0.20 µs |
| The direct writer | 18.0 | 57 | Rendering 3.6 to 2.8 µs |
| A flat hash table for its dictionaries | 16.8 | 52 | Interning 0.53 to 0.40 µs; zstd fell by as large a share, so this is within the noise |

The caches failed because a row group has a distinct resource for every four rows, so most lookups miss the CPU's cache. The library's writer then hashed the same text again for its dictionary, at 0.5 µs a row, and it accepts no dictionary indexes.

The direct writer is about 300 lines. It keeps the library's metadata types and encodings, and finds the indexes of `resource` and `service_name` with one lookup of the stored bytes. It writes no page index, and bounds only for `time`. `2195f70` has the tuned version on the library's writer. DuckDB's sum of row hashes is equal for the two on 10.1 million spans, 2.4 million log records and 1.2 million points, and PyArrow validated a file of each with its page checksums.

## Result

The same export, downloaded, on an otherwise idle guest whose disk one other cluster shared. The commits ran alternately, and differ in other work too.

| | `7e759e2` | `5c44724` |
|---|--:|--:|
| Elapsed, s | 19.6, 19.3, 21.3 | 15.3, 13.3, 17.1 |
| CPU-s | 58, 60, 66 | 49, 41, 56 |

So half of the original 40 s was the busy machine. What is left is twice the roofline, in a flat profile whose largest item is zstd, at a fifth.

## Receipts after the files are gone

A holder found the subjects of a downloaded part by reading it, so a receipt omitted an export that had ended before the erasure.

| Option | Result |
|---|---|
| Keep a file of digests on the holder | Lost with the node. Not built |
| Hand the digests to the controllers when the export is destroyed | Lost if the files are damaged or the disk is attested. Not built |
| **Record 8 bytes of each digest in the ledger before the first byte is served** | Built. One more commit for each part, and one key for each subject |

The keys need no scrubbing: after the erasure, the ledger holds the whole digest as a tombstone, and the receipt holds its link to the export. They are never removed, like the audit log.

The first version recorded a part only at its first download. The history checker then found a receipt that lacked an export whose rows named the rider by an alias added later. Each rule change now records the downloaded parts again.

## Receipts after a rule change

Rows that are gone, with their export or by an erasure, cannot be matched under a later rule. A receipt for the new key then showed no download although a downloaded file named the person. The manual said so, but the signed statement was wrong.

| Option | Result |
|---|---|
| Record a digest of every value and word of a downloaded part | The ledger would grow with the text of each export, and markers can start inside a word. Not built |
| Add every earlier download to `downloaded_exports` | The receipt would state that files hold the person when most do not. Not built |
| One time, before which downloads are unchecked | Of constant size, but the reader has to search the audit log. Not built |
| **Record the rule version of each download, and list the older ones as `unchecked_exports`** | Built. One key for each export, caller and rule version. A part without subjects now costs a commit too |

The list has about 100 bytes for each download before the last rule change of the key, in every later receipt for that key. It includes exports that still existed at the change and were matched again, because their erased rows were not.

## With links

An export of 12 million spans took 84 to 90 CPU-s against 63 to 65 in `e9dc277`, on a busy machine. Those runs of the new build also compacted the ledger keys of their repeated downloads, 8 s in one profile. The wider matcher added about 2 s and the lists of owners and traces 3 s. Sorting those lists by radix took the sort from 2.5 s of a 49 s profile to 0.8 of 75; the total did not change measurably.

## Owner lookups

On 158 one-core machines under 3.1 million records a second, an export of spans that were 40 s old ran at 16,000 rows a second, against about 100,000 in `e9dc277`, with its node 22% busy. Rows above the frontier need their owners, and each lookup reads from every storage node and waits for the slowest. The writer made one at a time, for at most 65 pages. That is about 25,000 rows, so the latency of a lookup set the rate.

| Option | Result |
|---|---|
| **Batches sized by memory, three in flight while a fourth fills. Pages that need no lookup bypass them.** | Built. A batch is due when it is full or 1 s old, and grows while it waits for a slot. |
| One pass at the end | Parts are clustered by owner, so every row would be written twice. Not built |
| A first scan of trace IDs only, and a map of all their owners | Its memory grows with the export. Not built |
| Requests of more than 32,768 traces | Each is encoded for up to 64 nodes at once, at 0.7 MB a node. Not built |

Rows that wait are filtered when their block is written, as before, so they hold no erasure back.

The runs are on one shared machine, until the export is ready. A temporary patch counted the lookups and added a sleep to each. The three parts of the change were not timed separately.

| Setup | Before | After |
|---|--:|--:|
| `TestExportUnderErasures` with 2 million spans: fan-outs | 79 | 18 to 20 |
| The same with 1 s added to each fan-out, one run, s | 81.7 | 8.6 |
| The same with nothing added, alternately, s | 2.6, 2.7, 2.8 | 1.9, 1.9, 2.1 |
| The package's test cluster on one core, 663,000 spans, a mock resolver that takes 1 s: lookups | 34 | 3 |
| Its duration, s | 35.4, 36.7, 35.7 | 2.6, 2.7, 2.7 |
| The same at a Go memory limit of 800 MiB (10 lookups), s | | 5.6, 5.8, 5.6 |

It is not yet measured on separate machines. Each trace is still sent to every storage node, so that cost grows with the product of rows and nodes.

## Narrow time ranges

A range that selects a quarter of a block leaves about 100 rows of each page, and each such chunk passed through four goroutines alone. On four shared cores the scan kept only 1.5 of them busy. Every chunk also touches most buckets, so the workers could queue behind the one that flushed a bucket.

Now the frames of a turn share a write, up to 1,024 rows are delivered together, and a worker first skips the locked buckets. The three were not timed separately. For 12.8 million spans on a shared machine, two runs took 17.7 and 24.4 s, and one between them without the change 21.0 s, so **no gain is shown**. On an idle machine the export takes 18.3 s, and 84 CPU-s against 61 in `e9dc277`, with the start of the cluster and the client. The profile is flat. MinLZ on the wire and in the source file is 11% of it, and zstd 9%.
