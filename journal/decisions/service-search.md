# Service search and grouped counts

This is the first design. [count-index.md](count-index.md) tells why its cached postings failed on a
cluster and what replaced them; commit `2888f2c` is the last that has them.

## Problem

Pages are clustered by subject, so nearly every page has every time and about a third as many
services as rows, by our estimate. The Victoria pair stores one stream for each service: it finds a
service in an index, and counts from block headers. The first run of `tombline-load bench --only
queries` (50M records, four cores, a shared machine at a load average near 75) showed the gap. The
second is the same command on the same rows with every change below but the last.

| Median ms | Before | After | Peer, in the two runs |
|---|---|---|---|
| Newest 100 spans of a rare service | 174 | 9.5 | 33, 23 |
| Newest 100 errors of a rare service | 332 | 7.9 | 24, 25 |
| Newest 100 spans of a busy service | 45 | 12 | 80, 141 |
| Newest 100 log records of a rare service | 121 | 7.8 | 6.4, 5.1 |
| Count of all spans by service | 3,100 | 31 | 274, 250 |
| Count of all log records by service | 1,230 | 33 | 37, 54 |
| Count of spans by service, time range that cuts every segment | not run | 341 | 423 |
| The same for log records | not run | 121 | 61 |

## Where the service index lives

None of the stored designs was built; their figures are arithmetic.

| Option | Size | Why not |
|---|---|---|
| Bloom filter of service names in each page entry | 0.3 B/row | A scrub must recompute it, which needs the dictionary entries of all remaining rows of the page: about 100 block reads, in the operation that already sizes the cluster |
| Bloom filter of resource IDs | 0.4 B/row | Easy to scrub, but a service has several IDs, and each adds 5% false positives |
| Stored postings that a scrub leaves alone, like the trace index | 0.6 B/row | They would be a statistic of removed rows, which an erasure must not leave |
| **Postings in memory, built on demand, discarded by a scrub** | 1 B/row of cache | Chosen |

The choice costs ingest and the disk nothing. **Its price is the first searches.** They still read
every page, and one of them builds the postings: the slowest took 1.5 s in the run above. A search
over more rows than the cache holds, about 60 million on a node, gains nothing. If that matters,
build the first option.

Postings are built only after searches have read half as many pages as the build will, so one
search over 30 days does not evict what the dashboards use.

## Each change

| Change | Measured on | Before | After |
|---|---|---|---|
| Count by dictionary ID, resolve each ID once a segment | 2M rows, busy machine, one run: by service; by name | 177 ms; 64 ms | 66 ms; 40 ms |
| Postings of pages, with an error bit | the same: errors of a service; its newest 100 | 41 ms; 12.6 ms | 7.8 ms; 10.1 ms |
| The newest time of the service in each posting, and a share of the limit for each node (measured only together) | 50M records: newest 100 of a busy service | 45 ms | 12 ms |
| Cache the counts of whole segments (with JSON written directly) | 50M records: the count that cannot use the cache against the one that can | 341 ms | 31 ms |
| Search the body text of a page once before its rows | 2M rows, idle machine, three runs | 31.2 to 33.2 ms | 17.6 to 18.9 ms |

Postings alone did little for the newest 100 of a service, which was the surprise. A page's newest
row belongs to another service, so the search could not stop early; with 16 bits of time in each
posting it can. For a rare service, 41% of the profile was fetching the winners, because each node decoded 100
pages for an answer that takes a third of them. Each now fetches 58.

All changes together, `BenchmarkQuery` on four cores of an idle machine, commits `726ef7d` and
`51fe898` alternately, three runs each, in ms:

| Query | Before | After |
|---|---|---|
| Trace; rider | 0.21–0.25; 0.48–0.54 | 0.21–0.23; 0.42–0.56 |
| Newest 100 of a service; its errors | 6.4–7.1; 22–25 | 1.7–2.0; 1.6–2.0 |
| Count; of one service | 14–17; 15–17 | 0.10–0.12; 3.4–3.5 |
| Count by service; by name | 84–99; 54–59 | 19–21; 9.4–10.8 |
| Count with `contains` on an attribute | 106–127 | 116–125 |

## What remains

- I expected 5 ns a row from counting by ID. It is about 30 on the busy machine: 39% of the profile
  is `pread`, because one checksum covers the whole summary frame and the resource IDs are a small
  part of it. A frame of their own is the next step, and a change of format.
- With 2% late replays, a time range under six hours cuts every segment, so the cached counts serve
  only longer ranges. The suite measures both cases for that reason.
- A lookup takes 0.2 to 0.5 ms in the engine and 2 to 6 ms through three processes on the busy
  machine. Scanning is under a quarter of that profile; the rest is HTTP, the ledger read, the
  fan-out and their wake-ups. Nothing was changed there.
- Exports were profiled and not changed. Of the cluster's CPU, 39% renders Parquet (zstd 12%,
  conversion 11%, dictionaries 7%), 19% scans and sends, 10% receives and 18% matches subjects and
  writes the source files. No item would gain more than a tenth.
