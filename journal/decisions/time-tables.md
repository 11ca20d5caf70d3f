# Time tables

The timings of the alternatives were not kept. This entry was written afterwards from the code and its commits, so its reasons are those of the design, and only the figures below are measurements. [segment.md](../../docs/internals/format/segment.md#count-index) has the format.

## Problem

The first [count index](count-index.md) was sorted by second, which suits a segment of one partition. An hourly block is sorted by owner, and that broke it in three ways.

- **A scrub lowered cells all over the table**, because a rider's rows are in a few pages but in many seconds. On a synthetic hourly block, one rider took 41 to 58 ms and about 600 writes with the index, against 2.2 ms and 10 writes without. That would have canceled the gain of [regrouping](regrouping.md). The cells also took 2.75 times the bytes, and the scrub decoded most of the resource dictionary to find the services.
- **The seconds in a page entry** were exact for only 256 seconds, with 128 filter bits for the rest. A page of a block can have rows of the whole hour.
- **One wrong clock widens the time range of a block.** With a future row in each, a search for the newest rows must plan every block of the month.

## Design

`dc17783` made all of these changes at once, so none has a figure of its own.

| Change | Why |
|---|---|
| Cells are sorted by period (900 s), zone (256 pages) and second | The pages of an owner are adjacent, so its cells lie in one short range for each period. A time range still reads only its periods, with one key range for each zone where it cuts one. |
| Only dense periods are sorted that way | Late replays and fresh segments have few rows in a period. They stay sorted by second, and a time range is one key range. |
| A cell names its page | A search finds the pages of a service and a second in the table. The page entries lose their seconds, and only groups of at most 128 rows keep counts by page. |
| A cell has 4 bytes, and a block of 256 bytes never grows | A scrub rewrites it in place, and a reader can compare all its cells at once. |
| Totals for each dense period | A count of whole periods reads no cell. For a cut period it reads the cells inside, or subtracts those outside, whichever are fewer. |
| The service of each resource ID is stored | A scrub and a search decode no dictionary for it. |
| A time summary stays in memory | It has the rows of each period, and hashes of the services and subjects of the future rows. A query rules a block out without a read, and a search plans it in slices of time that grow fourfold. |

A scrub lowers the summary like any other count, so it keeps no hash of an erased subject.

## Result

`BenchmarkBlock` at `445cd83`, with and without `-segment.counts=false`: 64 million rows in 128,898 pages, and the 2,584 of 3,000 uniformly chosen riders that have rows there, 1,485 on average. Each column is **one** run on a 32-thread EPYC at a load average near 30, with the file in the page cache and no fsync.

| Scrub of one rider | Without the count index | With it |
|---|--:|--:|
| CPU ms in the block: mean; median | 1.2; 0.41 | 1.9; 0.76 |
| Changed extents in the block; their KB | 151; 187 | 322; 230 |
| CPU ms in a run of 533,000 rows: mean; median | 1.4; 1.2 | 1.8; 1.7 |
| Changed extents in the run; their KB | 28; 56 | 79; 69 |

So the index adds about 60% to a warm scrub, where it had multiplied it by 19 to 26. The two benchmarks differ in their data, so only these ratios compare. Nearby extents are joined into one write.

## Costs

- **A cold scrub still pays for it.** In [the day-30 benchmark](../measurements/day-30-benchmark.md#where-an-erasure-goes), the index took 40 reads of 550 KB and 11 writes of 127 KB for a rider with 540 rows. [cold-scrub.md](cold-scrub.md) continues from there.
- **There is about one cell a row.** A count of one service by minute took twice the CPU of `e9dc277`. A byte search for the service gained little (`a6a5002`), and a vector comparison closed the gap (`c72f050`): see [last-hour-queries.md](last-hour-queries.md).
- **Excluding 5,040 shards** takes a node [about 4 ms instead of 1.6](reads-over-shards.md), mostly in cache misses.
- **Future rows are a heuristic.** With equal event times in each step of a generator, the gaps made regular rows count as future rows. At first all subjects of a page with a future row were listed, so with wrong clocks on 4 of 27 riders most lookups planned all 720 blocks. `cb4b97a` lists only those of the future rows, if these are over a day after the oldest row of their page. A wrong classification costs time, and changes no result.
