# Erasure cost at 30 days

## Problem

Erasures may take 25% of the cluster's CPU at 30 days of Torvik's data: 2.3 million segment copies, of which the mean rider is in 156,000. [The last section](#the-projection-of-the-layout-by-partition) has the method, the figures and the arithmetic.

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

Group indexes took the projection from 115 to 74 cores, and it is now 87 to 186. A merge [no longer holds erasures back](../decisions/merges-under-erasure.md), which removes one obstacle to segments of an hour. The floor of this layout is the re-encoding of 44,000 pages a second, of about 400 rows at 0.4 µs each: 7 cores. Most of the rest is the kernel's cost of small reads, writes and one fsync for each segment on a virtual disk. Pages of 8 KiB cut the bytes by 44% and the CPU of a warm scrub by about a quarter, for 1.6 B a row and slower scans; see `segment-layout.md`.

## The projection of the layout by partition

This stood in `docs/performance.md` until [the day-30 benchmark](day-30-benchmark.md) replaced it.

```
go test ./internal/stores/store -run '^$' -bench Erasure -benchtime 40x \
    -store.rows 200000000 -store.partitions 3 -store.stores 3 -store.segment-rows 200000
```

The benchmark loads one copy of the Torvik workload into stores on ext4, lets them merge, and erases riders drawn uniformly from those that have a row. *Cold* evicts the files from the page cache before each erasure. CPU is that of the process, kernel included, on a 32-vCPU AMD EPYC guest. Bytes are those passed to `pwrite`, redo log included. The 20M runs had only two other runs of this benchmark beside them; the 200M run had a load average of 30. The figures are of `721f711`, and lack one small fsync that each redo log has since taken.

| Mean of 40 erasures | 20M rows (3 runs) | 200M rows (1 run) |
|---|---|---|
| Segments | 3 | 29 |
| Rider without rows: bytes written | 0 | 0 |
| Rider without rows: CPU, warm / cold | 0.12–0.16 / 0.52–0.59 ms | 0.94 / 4.6 ms |
| Rider with rows: segments changed | 2.7–2.9 | 7.8–8.1 |
| Bytes written | 153–187 KB | 424–571 KB |
| **Bytes for each changed segment** (target 128 KB) | **57–66 KB** | **55–71 KB** |
| CPU, warm / cold | 6.9–7.5 / 13.0–13.9 ms | 32 / 34 ms |

The cost follows the number of segments that hold the rider, not the size of the store.

### Projection to 30 days of Torvik

The inputs come from the same benchmark. The worst of three runs is used where there are three.

| Input | Value | Flags |
|---|---|---|
| (rider, segment) pairs and (rider, page) pairs a row, with 100 partitions | 0.0795 and 0.0963, at 38.3 B a row | `-store.rows 61700000 -store.partitions 100 -store.stores 8 -store.segment-rows 60000` |
| Cold scrub of small segments, about 320 in a sweep | 2.3 ms a changed segment, 33 KB a page | the same |
| Cold scrub of full-size segments, each with a redo log of its own | 5.05 ms a changed segment | those of the 20M column |

| Step | Arithmetic | Result |
|---|---|---|
| Rows, points included | 3.1M/s × 1.1 × 2,592,000 s | 8.84 × 10¹² (677 TB in two copies) |
| Segment copies | 2 × 8.84 × 10¹² / 7.68M | 2.30M |
| Erasures | 20,000 / 86,400 s | 0.231/s |
| Segment copies that hold the mean rider | 2 × 8.84 × 10¹² × 0.0795 / 9M riders | 156,000 |
| Lookups | 0.231/s × 2.30M × 8.0 µs | 4 cores |
| Scrubs | 0.231/s × 156,000 × 2.3 to 5.05 ms | 83 to 182 cores |
| Writes | 0.231/s × 2 × 8.84 × 10¹² × 0.0963 / 9M × 33 KB | 1.4 GB/s, or 7 MB/s a storage replica |
| **Total** | | **87 to 186 cores** |

A real sweep shares its redo log like the first scrub, and has the count indexes of the second. Correcting those takes half of the second scrub, and writing and syncing a third.

**The target of 25% of cluster CPU holds for 1,000 one-core machines**, of which erasure takes 9 to 19%. **It is missed below 350 to 750 cores**, and so on the 100 that suffice for Torvik's ingest. Size the storage nodes for erasure, at one core for each 3.6 to 7.8 TB. The mean rider has half a million rows in 30 days, scattered over every partition, and an erasure rewrites each page that holds one.

This is a projection from stores 40,000 times smaller. It assumes that erased riders are as active as the mean rider.
