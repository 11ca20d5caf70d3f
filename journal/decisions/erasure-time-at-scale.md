# Erasures and sweeps among 100 storage nodes

## Problem

On [260 one-core machines](../measurements/one-core-machines.md) with 15,000 late traces a second, erasures took up to 6 minutes, and sweeps 24% of the profiles of four storage nodes. Rounds had 15%.

## Passes repeated the queue

The metrics of the controller leader showed five passes of discovery, and then none that ended. A pass finds link rows by their owners, which include every unsettled pending marker. So it resolved the whole provisional queue again, up to a million entries, with two reads of the cluster for each 32,768. It competed with the search for that queue, which committed 7,800 link tombstones a second and fell further behind.

A node now returns the markers of a row that has no erased subject, and the leader skips the row if the queue has them all. The cursor stays, so a later pass finds a marker that the queue loses.

**The first version was wrong.** I assumed that no erasure depends on the markers of another. A marker names the first erasure of its subject, so [a repeated erasure completed too early](../bugs/refiled-erasure-before-its-late-link.md). My test compared the pass with my own rule, and not with the promise. A pass with erasures now waits until the queue has removed what it skipped.

## False hits in the trace index

A trace index had 8 bits more than its entries need, so about each 400th absent hash hit a page. The link tombstones of 15 s are 225,000 at 6M records/s, and a new segment has about 300 pages. So each sweep read every row that had not been regrouped, and its cost grew with the backlog. The filter before the list had the subjects and the traces in one bitmap of 2 MiB, so the test of a subject missed the CPU cache too.

Segments that wait for a round or a merge now have 15 more bits, as the link index has: about a byte more for each trace and page, until the merge. The header always stated the length, so the format is the same. Subjects have their own bitmap, and the search of an index block steps through both lists instead of bisecting them.

`BenchmarkSweepForOtherNodes`, CPU-ns for each stored row and sweep, alternately, on a machine at a load of 100. It includes building the list. The three changes were not measured apart.

| Link tombstones, none of them local | Before | After |
|--:|---|---|
| 10,000 | 62, 124, 54 | 52, 61, 108 |
| 225,000 | 153, 319, 328 | 72, 192, 183 |
| 750,000 | 130, 204, 162 | 85, 102, 98 |

A comparison of two local clusters with 50,000 synthetic late traces a second gave no result: both filled their queue on that machine, and made different progress.

## Afterwards, on 300 machines

391902d4 at 6M records/s, one run, with other changes too. Erasures took 80 s at the median and up to 126 s. **The target of 60 s is missed.** Rounds took 17 s and none of 14 failed. Sweeps took 6 to 9% of a storage core, mostly to replace pages: 1% of the traces are late, and a page has about 200. That share does not grow with the cluster, and falls if link tombstones arrive before the segment is built.

The blockers of the slowest erasure, sampled every 5 s:

| Until, s | It waited for |
|--:|---|
| 65 | Its discovery, behind a queue of 300,000 entries and partitions without a leader |
| 99 | Logs and sweeps to reach its link entries. A sweep that removes a record of a later erasure holds its watermark until the discovery of that one. |
| 127 | A second such cycle, for derived links. They probably came from shared traces. |

So an erasure takes about two passes and two intervals of the sweeps.

## Not built

| Idea | Expected gain | Why not |
|---|---|---|
| A derived link holds the watermark just below its own erasure, not at the previous sweep | Up to a pass | Its file has the digests of other subjects, so this changes I13 and needs its model. |
| A derived link that only counts a shared trace needs no sweep | One cycle of about 30 s | Link rows of the partitions still lose a subject by it. |
| Late links do not hold completions, and rounds remove their rows | Most patches of storage replicas | Each file would need a second stamp. |
| Sweep every 10 s | 5 s for each cycle | More pages are patched twice; calculated, 13% more. |
| Longer rounds while a large cluster is behind | Spreads the wait for the slowest node | The rounds of 34 s had the smallest size and lacked CPU time. Without the two costs above they keep up. |
| A source sends hashes of the symbols that its builder has | About 400 ns a row among 400 nodes | A missing symbol needs a further call for each pair of nodes. |

What still grows with the cluster, for one storage node among 400 at 50,000 rows/s. `BenchmarkExchange` takes about 1,200 ns a row among 3 nodes and 2,100 among 400, and 51 instead of 39 bytes: 5% of a core. The three streams to each node are about 85 calls a second, calculated as 4%. Lists of link tombstones took 2% at one read a second.
