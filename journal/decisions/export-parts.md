# Export parts

An erasure lands every 4 seconds, and an export must still be ready most of the time. So the
question is what one erasure costs.

## Which parts an erasure touches

Storage order is clustered by subject only within a segment, and a rider's batches go to every
partition. Parts cut from that order would put a heavy rider in most of them. Rows go instead to
one of up to 64 buckets by their first subject, each with one open part. A count before the scan
sets the number of buckets, so a small export is one file.

## What a replacement is made from

Parquet that is pleasant to query is lossy: bytes become base64 and invalid UTF-8 is repaired.
A later rule could match the original and not the rendering, and a Parquet file without its
footer can be neither scrubbed nor audited. So each part keeps its rows in the batch encoding,
and the download is rendered from them. The price is a second file and one more encoding.

Digests are not stored. A stored filter helps a restart only with a stamp that is rewritten at
every erasure; reading all rows again at a start needs neither, and also covers a rolled-back disk.
In memory a part has a Bloom filter of about 2 bytes a row (23 MB for 10.7 million rows), and a hit
is confirmed by reading the part.

## Measurements

`tombline dev` with three processes on a shared 32-vCPU AMD EPYC guest, load average 20 to 50,
lean spans, 8 export workers. Each figure is one run.

| Run | Result |
|---|---|
| 10.68 million rows to Parquet, downloaded and verified | 14.8 s, 114 CPU-s in the cluster, 582 MiB in 64 parts |
| 10.5 million rows, after the codec change below | 17.9 s, 113 CPU-s, 567 MiB |
| The same at 400,000 rows/s, while the 13 heaviest riders were erased one every 4 s | downloaded after 41 s; bringing the copy from revision 2 to 4 took 0.35 s |
| Those erasures, each of which also hit a ready export | completed in 1 to 3 s; that export went from revision 1 to 14 |

At 11 µs of CPU a row, 10 million rows in 20 s need six cores. Rendering is 58% of the holder's
time: zstd 19%, converting to text 15%, the dictionaries 9%. The first estimate was 4 µs.

## Failures

- The holder peaked at 1.9 GB. The library's zstd codec pools encoders with 8 MiB of history,
  and there was one pool for each part: 616 MB of live heap. With one encoder a part and a window
  of one page, no node rose above the 610 to 650 MB that it had reached during ingest.
- DuckDB compared two exports of the same rows by a sum of row hashes. The counts were equal and
  the sums were not: 11 rows of 10.4 million differed, and those examined had `""` in place of
  null. The writer of optional strings in parquet-go v0.32.1 compares a shifted bitmap word with
  the wrong mask. Optional columns are now pointers, which take another path. With them
  the sums are equal over 10.39 million rows and 12 erasures; that export took 19.7 s and 113 CPU-s
  at a far higher load average, and its holder peaked at 492 MB.
