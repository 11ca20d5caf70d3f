# Segment layout

## Problem

An erasure may write 128 KB for each segment that holds a light rider, and nothing for the others. A record may take 40 B with indexes, although its three random IDs alone are 32 B. Building should cost about 0.5 µs a row and merging 0.3 µs.

## How the numbers were taken

`go test ./internal/store -run '^$' -bench Store`, with the flags `-store.rows`, `-store.segment-rows`, `-store.partitions`, `-store.page-bytes`, `-store.fan-in`, `-store.profile` and `-store.phones`. The workload is `internal/workload` with seed 1. "3 partitions" keeps a random third of the batches, which splits traces as a cluster does.

The machine was a 32-vCPU AMD EPYC guest at a load average of 23 to 50 from other jobs. Sizes are exact. Each time is from one run, and differences under about 10% are noise; variants in one table ran at the same time. Nothing was measured on an idle machine.

## First result

`segment-write-path.md` and `erasure-cost.md` continue from here.

| Store | Built, B/row | Merged, B/row | Add + build, ns/row | Merge, ns/row |
|---|---|---|---|---|
| lean, 1 partition, 50M rows | 34.8 | 30.8 | 224 + 853 | 800 |
| lean, 3 partitions, 6.4M | 38.2 | 34.2 | 230 + 780 | 841 |
| lean, 16 partitions, 1.6M | 40.5 | 38.0 | 316 + 873 | 689 |
| phones, 1.6M | 31.7 | 29.1 | 330 + 825 | 892 |
| rich, 1.6M | 88.3 | 84.3 | 751 + 2,492 | 2,114 |

Segments were built from 100,000 rows. The times are process CPU, kernel included. The size target is met. **The CPU targets are missed by 2 to 3 times** under this load.

In 50M rows (16 segments, warm cache, one thread): a trace takes 0.18 ms and a rider over all signals 0.98 ms. Finding all spans of a rare service takes 0.86 s, decoding every span's resource 1.26 s, and decoding every span completely 6.9 s. Erasing a rider writes 54 KB a segment, at most 70 KB.

With 4,000 segments, opening takes 0.12 s. A sweep that finds nothing takes 10 µs a segment for one tombstone, and 194 µs for 10,000.

## Row order

One segment of 2M rows, 100 erasures of riders drawn uniformly from those present:

| Order | B/row | Written an erasure, mean | Maximum | Rider lookup | Build, ns/row |
|---|---|---|---|---|---|
| by trace, in order of arrival | 33.5 | 170 KB | 577 KB | 0.67 ms | 738 |
| by subject, then trace (chosen) | 31.0 | 53 KB | 68 KB | 0.24 ms | 852 |

I expected clustering by subject to cost space. It saves some, because a rider's ID and index entry occur once instead of once a trace.

A third of the spans of a rider's trace do not name the rider. Sorting them with the anonymous rows stores the trace ID twice and turns parent references into literals: 37.2 B/row and 774 ns to merge. Keeping them next to their trace gives 34.2 B/row and 801 ns (3 partitions). That needs no stored key: in a merge such a row takes the key of its trace or of the row before it.

Rows without a subject are not ordered by service, although the first design said so: that would repeat the 16-byte trace ID in nearly every row. The price is that no summary lets a service search skip pages. It reads each summary frame and decodes one column. A filter of resource IDs in each page entry would help rare services, at an estimated 0.6 B/row; it was not built. [Postings in memory](service-search.md) were.

## Against service-and-time order

Commit f7e44df has the usual layout: rows sorted by service and time, a service range in each page entry so that a search skips pages, and a scrub that rewrites the segment. The next commit, cba69be, reverts it. Both ran alternately on an idle machine, three times, on one merged segment of 6.4M rows (3 partitions), with a warm cache:

| | By subject (chosen) | By service and time |
|---|---|---|
| Stored, B/row | 33.9 | 43.4 |
| Build, ns/row | 419–528 | 481–489 |
| Merge, ns/row | 472–506 | 564–645 |
| Trace lookup | 0.056–0.065 ms | 0.105–0.107 ms |
| Rider lookup | 0.14–0.18 ms | 0.86–0.88 ms |
| All spans of a rare service | 79–97 ms | **0.85–0.89 ms** |
| Decoding every resource | 113–145 ms | 116–123 ms |
| Decoding every span | 786–806 ms | 722–830 ms |
| Written for an erasure | 52 KB | 278 MB |
| CPU of an erasure | 2.1–2.8 ms | 3.7–4.4 s |

Service order wins one query, a hundredfold, and misses the size target, because nearly every row repeats its trace ID. An erasure writes 5,000 times as much. The service scans here and below predate the reader's later tuning.

## Page size

3.2M rows, 3 partitions:

| Page | B/row | Written an erasure, mean | Maximum | Trace lookup | Service scan |
|---|---|---|---|---|---|
| 4 KiB | 39.1 | 18 KB | 28 KB | 60 µs | 229 ms |
| 8 KiB | 35.8 | 29 KB | 39 KB | 80 µs | 150 ms |
| **16 KiB** | 34.2 | 54 KB | 73 KB | 120 µs | 102 ms |
| 32 KiB | 33.3 | 104 KB | 140 KB | 165 µs | 89 ms |
| 64 KiB | 32.9 | 198 KB | 258 KB | 300 µs | 113 ms |

Again on an idle machine, 6.4M rows, three runs:

| Page | B/row | Written an erasure, mean / maximum | CPU of an erasure | Merge, ns/row | Trace lookup | Service scan |
|---|---|---|---|---|---|---|
| 4 KiB | 38.7 | 18 / 40 KB | 1.3–2.0 ms | 506–569 | 27–29 µs | 181–194 ms |
| 8 KiB | 35.5 | 29 / 53 KB | 1.6–2.3 ms | 516–588 | 38–40 µs | 113–130 ms |
| **16 KiB** | 33.9 | 52 / 71 KB | 2.1–2.8 ms | 472–506 | 56–65 µs | 79–97 ms |
| 32 KiB | 33.1 | 99 / 132 KB | 2.5–2.7 ms | 433–546 | 109–117 µs | 72–79 ms |
| 64 KiB | 32.8 | 198 / 340 KB | 3.4–3.5 ms | 405–546 | 181–211 µs | 71–78 ms |

16 KiB is the largest that stays within 128 KB. The highest value seen at 16 KiB in any run was 110 KB. These are the bytes passed to `pwrite`; the filesystem rounds each write up to its blocks.

## Replacing pages: redo log, not copy-on-write

Copy-on-write (append the page, commit a table, wait for readers, zero the old extent) and a redo log (log the page, overwrite it in place) both write a page twice. I chose the redo log by reasoning, without building the other:

- Tables keep fixed offsets, so a lookup needs no table in memory, and a file does not grow with each erasure.
- A segment needs one fsync instead of three, and one log serves many segments.
- No reader is waited for beyond the page that it is reading.

A page can grow when rows leave it, because a reference to a removed parent becomes a literal. Such a page moves to the end of the file.

A transfer could starve if every scrub restarted it, so the sender instead sends the changed extents again at the end.

## Dictionaries: witnesses, not use counts

With use counts, a rider with 20 rows changes up to 60 counters in as many blocks. A witness, the first page that uses an entry, changes only when that page loses its last use. Pages without subjects come first and never change, so they are the witnesses of most entries.

The first version read a whole dictionary at a time, and dropped it after each patch. An erasure then cost 21.9 ms of CPU; reading blocks of 128 entries on demand made it 6.8 ms, of which over half is creating, syncing and removing the redo log.

Attributes stay out of the dictionaries. Each page stores its distinct key-value pairs once, which keeps rider IDs local to the page and lets the audit read a page by itself.

## Compression

Text is MinLZ, then Huff0 from 2 KiB on. Huff0 takes the lean profile from 34.8 to 34.2 B/row and the rich one from 89.5 to 84.3, at a CPU cost within the noise. zstd was not measured. IDs bypass the compressor, and every number goes through one patched frame-of-reference codec.

## Fan-in

4.1M rows in segments of 4,000:

| Fan-in | Written by merges, B/row | Merge, ns/row |
|---|---|---|
| 4 | 177.9 | 4,142 |
| 8 | 105.8 | 2,586 |
| 32 | 68.9 | 2,172 |

The default is now 128; see `segment-write-path.md`. A lookup costs only two small reads a segment, so a high fan-in has little cost. Small segments are expensive for another reason: in this run building, sending, receiving and dropping one cost about 9 ms of CPU beyond its rows, much of it in creating and syncing files.

A merge copies the columns of a full page without subjects and re-encodes only its dictionary IDs.

## Merges and erasures

Restarting a merge on each erasure starves it, and letting it finish delays the erasure. Most erasures do not touch the inputs, and then the output's stamp can follow theirs for free. Otherwise the merge gets 10 s. The first version raised the size limit again only after a fast merge; review showed that a store whose new segments exceed a quarter of the lowered limit would then never merge again, so the limit now expires.

## What did not help

The profile of building and merging is flat, and its largest items are cache misses in the hash tables and rows.

| Attempt | Build, ns/row | Merge, ns/row | Verdict |
|---|---|---|---|
| A branch-free hash and comparison for strings of 8 to 48 bytes, with fewer inline values and no second hash in a build | 967 → 905 | 910 → 926 | I guessed that mispredicted length branches dominated; the time moved to the first load. The hash was removed; the rest stayed |
| A queue that loads 64 rows ahead in merges too, with their dictionary slots | 780 → 850 | 841 → 801 | no net gain; removed |

Not tried: a segment dictionary for frequent attributes, which would let a merge remap integers instead of hashing each pair. Attributes are roughly a quarter of a merge's profile.
