# The count index

## Problem

On 100 one-core nodes, a count of the last hour by service passed its 30 s timeout after five
minutes of load. Late replays put an old row into nearly every merged segment, so no segment lay
wholly inside the range, the [cached counts](service-search.md) never applied, and the count read
every page.

`BenchmarkStorageNode` rebuilds the share of one storage node: four partitions, each with one merged
and 64 fresh segments, 46 million rows, queried on one core. The count took 1.4 s there, which does
not explain 30 s. Two more causes are in [query-execution.md](query-execution.md#sharing-one-core).
An hour is twelve times as many rows, so no faster scan could reach 3 s: at 40 ns a span, the
budget ends after 75 million.

## Options

Only the last was built; the other figures are arithmetic.

| Option | Why not |
|---|---|
| Counts in memory, built by the first query | That query still reads every page, and so does the first after each restart, merge or scrub |
| Totals of each segment, and a list of its late rows | The list is unbounded when all phones reconnect, and a `step` gains nothing |
| Late rows in pages of their own | Splits a rider over more pages, and the segments at the start of the range are still read whole |
| One table of (time, service, status, page) | About 2 B a row, with 38 of the 40 allowed already used |
| **Counts by (second, service, status), totals, and the seconds of each page** | Chosen |

Decimal seconds make every whole-second range and `step` exact without a page. For a range that
cuts a second, a 48-byte filter in each page entry finds the pages to read. It is in the page entry,
not in a table by second, because a scrub rewrites that entry anyway.

Cells are varints in blocks of 256 bytes. Bit-packing would be about 40% smaller, but a varint block
never grows when a count falls or a cell goes, so a scrub rewrites it in place with one write.

Rows that are erased but not yet scrubbed are subtracted under the same read lock as the cells are
read. With two locks, a scrub in between would leave them counted.

## Gain

Commits `bc85dd5` and `54b7c44` alternately on an idle machine, three runs each, ms on one core.
The stores are reopened before each query, so nothing is cached in the process.

| Query | Before | After |
|---|--:|--:|
| Count of the last hour by service | 1,406–1,438 | 60–64 |
| The same from a fractional second inside the merged segments | 1,312–1,495 | 259–261 |
| Count by minute | 1,172–1,424 | 17 |
| Newest errors of one of the 100 busiest services | 143–156 | 40–46 |
| Newest spans of a rare service | 94–98 | 24–29 |
| Newest errors of a rare service | 1,094–1,166 | 264–354 |
| Text; absent text | 57–67; 793–818 | 59–66; 819–828 |

## The cached postings had to go

I expected the seconds to bound every search by service, and kept the postings for warm stores. The
next cluster run proved that wrong: 58% of a storage node's profile was queries, and 23% was building
postings that the next scrub discarded. Two things were missing from my benchmark:

- `verify` reads all rows of one rare service, which has a row in most seconds.
- Each of the 43 generators had its own 28,000 resources. They overflow the dictionary, so most
  resources are stored in the pages, which then cost several times as much to filter. A real fleet
  with large resources would do the same. `-node.workloads 43` reproduces it.

So the index also holds counts by page, for each service and status with at most one run of rows for
each 16 pages, and the postings are deleted. A count by page is no statistic of removed rows, because
the scrub lowers it like any other cell. Service names are placed in blocks by hash, so a search
decodes one block instead of eight.

| `2888f2c` and `cfd1d3b`, three runs each, ms | Cached postings | Counts by page |
|---|--:|--:|
| Errors of a rare service, reopened | 261–267 | 44–46 |
| The same, repeated: mean; slowest | 221–284; 576–789 | 21–26; 39–53 |
| The same, reopened, with 43 workloads | 1,511–1,580 | 68–71 |
| Errors of a busy service, reopened | 30–35 | 27–30 |

In the next cluster run, queries were 21% of a storage node's profile, and a fifth of that was decoding
all service names for counts of one service. Reading only its block took such a count of 100 fresh
segments from 36–42 to 9–13 ms (three alternating runs on a busy machine).

**The price is paid by busy services on an idle, warm store.** In `tombline-load bench` (one run of
each design on a busy machine) their newest 100 spans went from 8.3 to 26 ms, errors from 6.9 to
33 ms and log records from 12 to 16 ms. All three stay ahead of the peers.

## Costs

| | Without | Counts by second | And by page |
|---|--:|--:|--:|
| B a row, fresh; merged (`BenchmarkWriter`) | 37.57; 34.29 | 38.14; 34.55 | 38.52; 34.91 |
| Share of the profile of building and merging | | 4.1% | 5.5% |
| KB written for each scrubbed segment | 45–51 | 52–70 | 50–77 |
| CPU ms of an erasure in three merged segments, warm | 5.5–7.9 | 6.7–11.9 | 8.2–12.5 |
| The same, cold | 8.3–8.9 | 11.8–14.9 | 18.1–20.5 |

The effect on ingest as a whole was not measured by itself. Building and merging are a quarter to a
third of it, which makes the index about 1.5%, against a budget of 1%.

- The first builder looked up the service of each new resource while the page encoder owned the
  CPU caches, and appended each row. Resolving all resources at the end and appending runs took its
  share from 7.5% to 4.1%.
- I had estimated 18% more for a scrub. It doubled on a cold segment: each lowered cell cost a binary
  search of about seven disk reads, 35% of the sweep. Smaller probes gained nothing measurable. Fences
  took a cold erasure in one segment from 7.2–9.3 to 5.9–6.7 ms (side by side, three runs), and left
  the warm one unchanged. A fence is a key, so the scrub removes it with its last row.

## Time tables

Hourly blocks needed another order of the cells. [time-tables.md](time-tables.md) describes what replaced the counts by second and the seconds of the pages.

## Not solved

- Text has no index. An absent text costs 0.8 s for 8 million log records, so about 10 s for the hour
  of one storage node.
- A count by any other key reads pages, at about 30 ns a span. So do Jaeger's operations and the
  listings of Loki and Prometheus.
- A lookup reads one index block of every segment in its range, about 23 µs each when cached.
