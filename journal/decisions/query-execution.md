# Query execution

Numbers are from a shared 32-vCPU AMD EPYC guest with a load average of 25 to 75, so they
are noisy and high. `GOMAXPROCS=4 go test ./internal/query -run xx -bench Query` runs whole
queries on 2 million lean spans in 4 segments on an in-memory disk, with 3 scan workers. No
peer was run beside it, and nothing was measured at 50 million rows.

| Query | Time |
|---|---|
| Trace by ID | 0.23 ms |
| Rider | 0.65 ms |
| Newest 100 | 3.3 ms |
| Newest 100 of the 101st service; its errors | 11 ms; 39 ms |
| Count; of one service | 25 ms; 34 ms |
| Count by name; by service | 74 ms; 180 ms |
| Count with `contains` on an attribute | 154 ms |
| Stream every row | 1.2 s |

## Hedging a merged answer

One request to a node covers several partitions and returns one merged answer. The hedged
requests for those partitions go to several other nodes, so the answers overlap in part.

- Answers by partition allow any mixture, but multiply the rows and groups sent by the
  partitions of a node. Not built.
- Chosen: race the request against a recursive fan-out over the same partitions, and take one
  of the two whole.

A fixed hedge delay would run every long scan twice. So a node reports progress every 100 ms,
and the hedge starts after 250 ms without it. On three processes with 10 million spans, a count
took 53 ms. With one node stopped by SIGSTOP, the first count took 283 ms and the next 50 ms.
With another node stopped, the first took 1.54 s. That is the transport's failover time, so that
node probably led the control group, whose ledger read precedes the query and is not hedged.

## Paging

A node's top rows carry the first key that they left out. Merging lowers that bound and drops
what lies behind it. That one rule covers the limit, the byte budget, and a row that is scrubbed
between the scan of the filter columns and the fetch of the winners; the bound is the cursor.

## Resuming a stream

Replicas merge their segments differently, so "the last row received" means nothing on another
one, and resuming by offset would read a merged segment, which is clustered by subject, once
for each range. A stream instead starts again and drops the positions that it has seen, which
a sparse bitmap holds: 10 MB at one moment of an export of 10 million rows.

## Grouped counts are the weak spot

Old and new binaries ran side by side, three times each.

| Change | Query | Before (ms) | After (ms) |
|---|---|---|---|
| Decode no time and no position for a count | count | 46, 44, 50 | 24, 24, 23 |
| | by name | 96, 91, 104 | 89, 74, 71 |
| The same, and memoize resources across pages by dictionary address | by service | 226, 227, 222 | 221, 217, 247 |

The guess was that parsing the resource dominates a count by service, because a page that is
clustered by subject has few rows for each resource. The memo across pages (commit 9292ee5)
gained nothing: its map lookup took a third of the time instead. It was removed, and the fixed
table for one page stays. Counting by dictionary ID inside the segment came
next: see [service-search.md](service-search.md).

## Sharing one core

A worker called `runtime.Gosched` after at most eight pages, about 100 µs, and a merge on the same
core then ran for its whole 10 ms. By that arithmetic a scan got 1% of the core during a merge. Turns
now last 2 ms. All scans also shared the node equally, so twenty of 2 s each all took 40 s. They now
run in two short queues, and a lookup waits for one turn. A test checks that order on a simulated
clock; the gain on machines was not measured apart from that of the [count index](count-index.md).

A page outside the page cache stopped the node's only worker until the disk answered. A scan now asks
the kernel for the next 32 pages, and a lookup that is slow for its first segments reads the others 16
at a time. On a disk that other jobs were using, five cold searches of the old code had not ended after
four minutes. On an idle one (`BenchmarkStorageNode/evicted`, three runs, together with the count index):

| Page cache evicted, ms | Before | After |
|---|--:|--:|
| Text search, which gains only from prefetching | 207–251 | 103–132 |
| Errors of a service | 616–723 | 118–138 |
| Count by service | 1,699–1,942 | 179–229 |
| Trace; rider | 57–75; 91–104 | 61–66; 89–97 |

The concurrent lookups gained nothing there, with `GOMAXPROCS=1`. With the 2 that a one-core node now
uses, on a shared disk and with spare cores, switching only them on took a cold trace lookup in 200
segments from 59–97 to 33–41 ms, and a rider from 80–106 to 48–51 ms (three alternating runs).

## Queries that all failed together

After a storage stall on 100 nodes, 4,305 of 5,310 grouped counts failed for memory, and their clients
retried for minutes. The budget charged five times each node's answer, although only the merged one is
ever decoded and rendered, and it kept the charge of every discarded attempt at a lagging partition. Up
to 64 queries started, so each did most of its work before it failed.

Now the parts are charged once and refunded, and a node coordinates four such queries for each core, in
order of arrival. Waiting for memory was the alternative; a waiting query would hold the streams and
results of every node. `TestConcurrentGroupedCountsOfLaggingStorageAllFinish` failed three of three
times before and passed 45 of 45 after.

## Fan-out

`BenchmarkFanOut` asks 200 storage nodes through both tiers in one process on six cores. A trace lookup
takes 8 to 9 ms, and a count of 4,000 services 185 to 214 ms, about 6 ms of CPU a node. Sizing the group
maps in advance and allocating counters in slabs gave 179 to 214 ms in alternating runs, and was dropped.

## The fixed cost of a lookup

On three processes and four cores, a query that matches no segment took about 0.9 ms, which is already a
fifth of VictoriaLogs' whole lookup. It is four round trips in a row: HTTP, the control leader, that
leader's quorum, and storage. The profile is system calls and the scheduler.

Reading the local replicas first, writing a small result once and starting heartbeats only after 100 ms
took a trace lookup from 1.5 to 1.0 ms and left a rider lookup at 1.8 ms (one run each, busy machine,
measured together). Scanning during the ledger read, and keeping the result if the head has not moved,
would hide two round trips. It was not built, because invariant I9 puts the ledger read first.
