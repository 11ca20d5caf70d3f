# Reads on a hundred storage nodes

## Problem

On 185 one-core nodes, lookups had a p99 of 1.6 and 2.1 s, the slowest count by service took 7.2 s and the slowest text search 9.0 s. With storage paused, `allow_partial` took 4.8 to 9.3 s. No profile of those queries exists, so **every cause below is inferred** from the code or from a local run.

## The coordinator

These came from reading the code for 700 partitions, where some node is always slow and a new connection can take seconds. Tests in simulated time count the calls and delays. None was timed by itself on machines.

| Cause | Change (850f8c5) |
|---|---|
| The delegates depended on the coordinator and on whom it suspected, so most of their connections were new | Fixed groups, with two delegates each |
| A collector opened √n connections for a query | It calls one storage node of its own partitions, which fans out |
| A relay called every storage node itself | It uses delegates |
| Prometheus and Jaeger scans made a call for each partition, 16 at a time | Two fan-outs through the delegates. If a round takes one partition first, all partitions are read again. |
| Lookups shared 4 hedges with scans, and left a late node after 500 ms | 32 of their own, after 100 ms |
| The probe of a rider's shards was a serial step with its own failover, also with ten windows | Only from 24 windows on, and 250 ms a step |
| A partial read gave each copy on a down node 0.5 s | It makes no call |
| It then called every leader itself, with no deadline | Collectors as delegates, and a deadline |

The price of skipping down nodes: one that is cut off only from the controllers no longer contributes to a partial read. Sending all queries through the query nodes was rejected on paper, because exports fill their cores and links.

Each request of an export also had an offset range for every partition in JSON, which was 6% of the profile of a query node with 702 partitions. They are now uvarints (3fcf450); the gain was not measured.

## One storage node

Two storage processes with one core each took 90,000 rows/s for 10 minutes, with windows of 72 s, so each answered for 27 million rows. The machine was shared.

| Before | Idle and warm, ms | Page cache emptied, ms | Beside that load: p50; slowest, ms |
|---|--:|--:|--:|
| Count by service | 22 | 40 | 54; 120 |
| Rare text (12 rows; beside the load 100) | 82 | 171 | 319; 974 |
| Rider | 3.5 | 5.9 | 10; 195 |

**That does not reproduce the fleet.** My first guesses, the cost of the index and cold files, were both wrong. Open erasures do reproduce it: with the 15 busiest riders being erased, the count took up to 967 ms, and with the next 1,000 it took 5.7 s and read 17,000 pages a node. The load erases riders in proportion to their traffic, and on the fleet each has 38 times as many traces. A trace index lists one false page for 256 to 512 absent traces, so 50,000 open link tombstones make a count read nearly every page that is not yet regrouped. Meanwhile the scan got a fifth of the core and the scrub three fifths.

| Change | By itself |
|---|---|
| A scan does not yield after 2 ms on a node that does not ingest (81761fb) | Mean count during the erasure of 200 to 300 busy riders, on two nodes side by side that swapped binaries: 684 against 1,805 ms, 413 against 718, and 301 against 323. Each mean has only 4 to 9 counts. |
| A middle queue for scans of 0.2 to 1 s (a070f01) | In simulated time, a scan of 300 ms beside three of 5 s takes 1.0 s. It used to wait for the end of two of them. With two slots instead of one, an overload finished its oldest scans later. |
| Workers of their own for lookups (a070f01) | No measurable gain with cached files. It removes the wait for a scan that waits for the disk. |
| Rare matches need no margin (a070f01): one of 72 nodes stops after 6 pages with a match instead of 13 rows | Limits of 6 and 13 as a stand-in, beside the load: 760 to 890 pages against 1,390 to 1,580, and 24 to 65 ms against 63 to 118. A second pass is now bounded by the rows of the first. |
| AVX2 search for three bytes of the text (3fcf450) | Absent text, alternately: 507, 536 and 523 CPU ms against 602, 642 and 599 |

With all of them, the slowest of about 150 rider lookups during the erasure of 600 busy riders took 476, 390 and 762 ms. Goroutine dumps mostly showed them waiting for the node to get and sync the tombstones. One lookup in another run took 2.2 s on both nodes, for an unknown reason.

## A burst of erasures

One run of 5bdbc6f on 68 nodes had a lookup p99 of 330 ms, searches under 0.7 s and partial answers in 0.1 to 1.9 s. It is another cluster than the first, so that is no comparison. During 20,000 erasures at once, **counts still took 6.1 to 6.7 s and a text search up to 4.4 s.**

I blamed the mask, which tests every dictionary entry of a file once it has thousands of subjects. Searching the subject index instead (886dfdc, **reverted**) took that step from 0.28 to 0.03 CPU-s in 20 s, but no query got faster: on two nodes side by side, counts took 0.9 to 2.0 s with it and 0.4 to 2.2 s without. That is one burst, in which 2,000 of the riders had records. Two thirds of the queries' CPU read masked pages, and they got 17% of the core beside the scrub.

## Partial answers beside queries that cannot succeed

With 132 collectors and all storage paused (2067541), 5 of 23 partial counts by service failed for memory, and one because it could not read the ledger. A few hundred queries without `allow_partial` were being retried. Each admitted one scanned every spill, directly from the coordinator, and held the results while it waited for storage: about 132 times 0.7 MB for a count, against a budget of 64 MiB. Then it discarded them.

| Change | Why |
|---|---|
| If a shard or a partition has only down storage nodes, queries without `allow_partial` share one probe of it, before their admission | In simulated time, 200 of them make at most 20 calls and read no file. They also hold no lookup slot. |
| A read of spills has 4 calls for each leader and decodes 4 large results at a time | Its memory followed the number of partitions. Not measured by itself. |
| Partial scans wait up to 5 s for the memory of a coordinator or a delegate | A console page sends five at once. Other queries do not wait, because each waiting call holds a frame outside the budget. |
| They wait 15 s for a slot instead of 5 s | One core has four slots, and the first queries of an outage hold them for over 5 s. |

Failing at once from the controller's view alone was rejected on paper: the spill can be complete, a down node can be reachable, and clients that retry without a delay would fill the core.

Three collectors and two paused storage processes held 2 million spilled spans of 4,000 services. One client sent five partial queries at once, as the console does, beside 300 that retried without `allow_partial`. Both versions ran side by side on seven shared cores, once for each row.

| Partitions | Before | After |
|---|---|---|
| 132 | 13 of 40 failed for memory; the slowest took 2.1 s | 0 of 40; 1.2 s |
| 700 | 4 of 15 timed out with 2 to 11% of the spill; 9.0 s | 0 of 25; 2.8 s |
| 132, without the 300 clients | 0 of 15; 0.8 s | 0 of 15; 1.0 s |
| 700, without them | 0 of 15; 1.3 s | 0 of 15; 1.8 s |

So the guess that a partial count alone exhausts the budget was wrong here. The ledger timeout did not recur in either version; that the same fan-outs starved the one core of the query node is inferred. Until the controller reports the storage nodes as down, queries still scan the spill before they fail.

## Left

- The count itself is no cheaper: 11 to 15 CPU ms a node, of which 40% matches the service names of each segment.
- Longer fingerprints in the trace index of fresh segments would remove the false pages. That changes the format.
- A node learns of a new tombstone through a tree, with an fsync at each level, and a read waits for that.
- One partition without a working leader fails every read without `allow_partial`, after 3 s of retries in each tier. In a run of 850f8c5 with 216 collectors, of which a few were overloaded, three quarters of the queries of two query nodes failed after about 7 s, probably for that reason. The storage nodes that I examined served every lookup within 256 ms a phase.
- A node that cannot read the ledger within 5 s answers 503, also with `allow_partial` (I9).
