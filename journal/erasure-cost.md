# Erasure cost at 30 days

## Problem

Erasures may take 25% of the cluster's CPU at 30 days of Torvik's data: 2.3 million segment copies, of which the mean rider is in 156,000. `docs/performance.md` has the method, the current figures and the arithmetic.

The first estimate, 10 µs a segment for a sweep that finds nothing, came from a warm page cache. 677 TB are not in the page cache. Cold, a lookup is two disk reads and costs 79–87 µs of CPU on the idle guest, and up to 400 µs on a loaded one. That is 46 cores spent on segments of which 93% do not hold the rider. The sweep was also serial, so a store of 11,500 segments would have waited for 23,000 reads and 800 fsyncs in turn, for each erasure, with one arriving every 4.3 s.

## Options

| Option | Result |
|---|---|
| A Bloom filter of each segment in memory | 0.08 (rider, segment) pairs a row are 1.4 TB at one byte each. Not built |
| Bit-sliced Bloom filters on disk | Their bits outlive the erased rider unless recomputed, and an audit cannot read them. Not built |
| Segments of one hour, 110M rows | 14 times fewer lookups, and fewer pages for each rider. It costs a second merge level, and a merge of a minute would have to be scrubbed while it is written. Not built; it is the next step, and the only one here that lowers the 69 cores of scrubbing |
| **An exact index of each 64 segments** | Built. It has the format of a subject index, so the same code patches and audits it |

515 segments, idle, three runs, CPU of a sweep for a rider without rows:

| | Warm | Cold | Size |
|---|---|---|---|
| Each segment | 3.0–3.9 ms | 40.7–44.6 ms | 41.3 B/row |
| Group indexes | 0.46–0.67 ms | 2.6–4.7 ms | 41.8 B/row |

These segments are small, with 0.19 pairs a row; at 0.08 the index is 0.2 B a row. Keeping the indexes clean costs something in a sweep that changes most segments, and it is within the spread: cold, 1.63–1.88 ms a changed segment with them and 1.65–2.33 ms without.

The index is a temporary file that is rebuilt after a restart. That spares it a redo log and any recovery code, and a damaged or doubtful one is simply discarded. The price is slower sweeps after a restart, until the indexes are back. Rider lookups do not use it yet.

## Cheaper scrubs

In a loaded profile, 14% of a sweep was reading dictionary blocks: to confirm a row on its complete bytes, and to see whether its page is a witness. A row is now first confirmed without its symbols, and a flag in the page entry says that the page is no witness. The sweep also reads and syncs 16 files at once.

At 20M rows the two together show no gain in CPU: cold, 7.3–8.7 ms an erasure before and 4.8–7.8 ms after, with 6 and 3 segments. There, creating and syncing a redo log in each store dominates. Their effect on a large store, and on elapsed time, was not measured separately.

A later profile, with the count index, had 49% in decoding and encoding pages, 16% in the indexes and dictionaries, 9% in lookups, 9% in growing the buffer of the redo log, and 8% in fsync. Sizing that buffer in advance showed no gain: 2.56–2.80 ms a changed segment, against 2.57–2.84 (loaded, three runs side by side).

## The count index

Before (`065a392`) and after (`721f711`) segments got a count index, alternately, cold, CPU and bytes for each changed segment:

| Segments | Before | After |
|---|---|---|
| 20,000 rows | 2.24, 1.94, 2.00 ms | 2.07, 1.95, 2.29 ms |
| 6.6M rows | 2.59, 2.73, 2.16 ms; 49–51 KB | 4.55, 5.05, 4.64 ms; 59–66 KB |

The later runs had one more benchmark beside them, on other vCPUs. The projection had used the small segments, which was fair while both sizes cost the same. It now gives both. In a profile of the large ones, finding and subtracting the counts of the removed rows is 49% of the sweep. It was not optimized further.

## What is left

Group indexes took the projection from 115 to 74 cores, and it is now 87 to 186. A merge [no longer holds erasures back](merges-under-erasure.md), which removes one obstacle to segments of an hour. The floor of this layout is the re-encoding of 44,000 pages a second, of about 400 rows at 0.4 µs each: 7 cores. Most of the rest is the kernel's cost of small reads, writes and one fsync for each segment on a virtual disk. Pages of 8 KiB cut the bytes by 44% and the CPU of a warm scrub by about a quarter, for 1.6 B a row and slower scans; see `segment-layout.md`.
