# Reading partitions and shards

## Problem

[Rounds](regrouping.md) move rows out of their partition within a minute, and copies keep the cut of an old layout for only 5 s. A read must still return each row once, also a 15-minute export. A month of Torvik is 138,000 shards, and the layout has no event times, so every query concerns all of them.

## Streams

A merged result is discarded and computed again under a newer layout. A stream cannot take back its rows.

| Option | Verdict |
|---|---|
| Pin the layout on the nodes | Rejected on paper: an export would hold back merges, and a node that takes over has no pin. |
| Start the export again | Rejected on paper: a slow export might never finish. |
| One bitmap of all delivered positions, as partitions had | Rejected on paper: a shard has one row in 192, so a bitmap costs about 40 bytes a row. |
| Filter shards by offsets, and remember positions for each target | Chosen. |

With a filter on (partition, offset), a shard has the same rows under every later layout, so only partitions go stale. Those that do are collected, and one further pass reads their part of the new runs. Positions are appended in 4 bytes and sorted only when another call follows. Only two targets at once may pass 128k rows, which bounds an export at two blocks' positions and 64 MiB. Streams now use the fan-out of the other reads, without hedging.

## Requests

A node has 7 of a window's 192 shards. A bitmap takes 24 bytes a window, and varint distances 10. The assignment is computed once for each layout version. Only the list of a suspected node is divided again.

All times are from a shared 32-core machine with a load of 20 to 60, so only neighbours compare.

| `BenchmarkCoordinateMonth`, 138,240 shards, 28 nodes | |
|---|--:|
| Assignment, once a layout version | 9 ms |
| Grouping and encoding for one query; with a failed node | 0.36 ms; 0.75 ms |
| Largest request | 9.5 KB |

Excluding 5,040 shards cost a node 3.4 ms of CPU, and 1.6 ms once the chains of each window were cached. With the later time summaries it is about 4 ms, nearly all cache misses between chain, entry, file and header. A union of the summaries for each window would remove most of that for queries with a time range. It is not built.

## A rider's newest 100

Any block can hold a rider, and each node would read 100 rows of its own. The coordinator first reads only the rider's shard of the newest 2, then 8, then 32 windows, until it has 100 rows. Their oldest time bounds the real fan-out. The probe is only a bound, so its failure cannot change an answer.

| `BenchmarkSearchMonth`, 720 windows, 28 nodes | File reads |
|---|--:|
| A rider's newest 100 | 50 |
| An absent rider | 122 |
| An absent trace | 28 |

The blocks of this benchmark are tiny, and a node has one locator run where Torvik would have about ten, so these are lower bounds. On two nodes, the same rider took 762 reads while each plan searched the locator again, and 36 afterwards.

## The open window

Three nodes under ingest, with a round each second so that 100 s give the 100 runs a shard of a late open window. Medians of 21 queries that alternated with e9dc277, in ms, e9dc277 first.

| Last hour | 1M rows | 100 runs, first version | 100 runs, final |
|---|--:|--:|--:|
| Busiest service | 9.1, 8.8 | 35, 34 | 28, 12 |
| Service of rank 500 | 11, 7.7 | 14, 20 | 26, 11 |
| Errors of a service | 3.9, 5.3 | 15, 24 | 15, 19 |
| Count | 4.1, 4.9 | 9.6, 18 | 10, 12 |
| Count of a service | 6.7, 6.8 | 18, 40 | 16, 14 |
| Count by service | 20, 19 | 42, 71 | 32, 36 |
| Count of a service by minute and status | 9.5, 7.7 | 12, 26 | 14, 18 |

The final column also has the new count index. By themselves:

- Pooling the tallies, which the profile blamed, helped only the count by service: 1.7 times e9dc277 became 1.5.
- Planning 512 instead of 64 runs at once halved the counts of a service (12.5 to 6.2 ms), and took the others from 7.5 to 4.5 and from 32 to 20. Each batch started and joined every worker twice, and merged their tallies.
- Growing the batches of a search fourfold instead of twofold gave no consistent gain, and was dropped.

An export of 10.5 million spans from blocks took 6.8 s twice, against 6.5 and 6.3 s. From 600 runs, 11 million took 8.5 s against 10.7 s, once.
