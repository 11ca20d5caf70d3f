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
