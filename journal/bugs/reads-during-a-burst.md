# Reads mask a burst of erasures once, not once each

## Problem

5,000 erasures at once under load took the median read from 10 ms to 22 s, and most reads failed. Until a sweep has removed its rows, every read has to mask them, and each read did all of that work again. The reads then starved the sweep.

Two workloads, on a shared guest at a load of 10 to 30, one run for each row:

- **Stored:** three storage nodes on two cores hold 20 million spans, 4% of them of the erased riders. Two counts of one second and two trace lookups start each second.
- **Live:** three nodes on three cores ingest 180,000 records/s for 40 s. Each second brings a count of everything, a count of 5 s, a search, a trace lookup and a rider lookup. The erased riders are 5,000 of the 6,000 most active ones, and keep sending. *Hottest* takes the top 5,000, who have a third of all records and 630,000 link tombstones.

## Causes

| Cause | Share of the CPU | Change |
|---|--:|---|
| Each pair of a file's stamp and the ledger head had its own sorted list, four were cached, and concurrent reads each built theirs. While sweeps lag, every new segment has another stamp. | 31% (hottest) | One builder at a time. A list is extended by a merge, and serves any range with up to a fifth fewer tombstones. |
| A link tombstone was found by reading, checking and searching its entry of 17 KB, for each trace. | 9% | An entry is indexed once, and kept until the next garbage collection. Sweeps gain too. |
| A count confirmed every erased row of the file with the matcher, whatever its time range, and under one lock. Above 512 pages it scanned the file instead. | 43% (stored) | The time table limits the pages. They are read one lock at a time, and checked against the page table at the end. |
| Rows that name nobody were confirmed one by one for their trace, and rows that name their owner for that owner. | 16%; 6% | One decision for each trace and each owner. |
| With over 16 fingerprints for each dictionary block, each read ran the matcher on all resources. The estimate was 8 times too low, and ignored that an index has few blocks. | 10% | Corrected. |
| The owners of link tombstones were candidates in all rows, so each late link of a hot rider hit all pages of that rider. | not timed alone | They are candidates only in link rows, unless they are released. |
| Every read repeated all this. | the rest | A cache for each file has the pages that the indexes list, the erased and the kept rows of each page, and the cells that a count subtracts. Later tombstones invalidate only the pages that they hit. A read masks with the newest tombstones, so one pass serves all that have queued. |
| The sweep took two thirds of the cores from the first read, which does that pass. | | In its first 10 s it pauses while a read masks. |

## Results

| After | Stored: slowest read, s | Hottest: median; failed of 225 |
|---|--:|--:|
| No change | 9.0 | 128 of the 135 counts and searches failed |
| Lists, link index, time range, traces | | 5.1; 74 |
| The cache of rows | | 3.7; 34 |
| Dictionaries, link owners, newest tombstones | 8.0 (20,000) | 3.1; 32 |
| The cache of cells, no scan above half of the pages | 3.5 (20,000) | |
| Owners, and the pause of the sweep | 0.25, 0.38, 0.51, 1.15 and 2.95; 0.48 (20,000) | 1.1; none |

The last row is from a load of 30 to 50, and in its two slow runs the lookups were slow too.

On an idle EPYC guest, `f6edeec7` and release 0.3.0 ran side by side three times. The live workload had four cores and 250,000 records/s (`scripts/measure-erasure-burst --rate 250000 --warmup 35 --duration 40`). That commit also reads the masked pages of a count as items of its plan, so that lookups do not wait for a whole segment.

| | Median, s | p99, s | Slowest lookup, s | Failed |
|---|---|---|---|---|
| Stored | 0.03, 0.02, 0.04 | at most 0.35, 0.42, 0.53 | | none |
| Live, 5,000, release 0.3.0 | 10.3, 5.2, 9.8 | 31, 31, 30 | 28, 18, 29 | 96, 101 and 102 of 200 |
| Live, 5,000 | 0.09, 0.05, 0.09 | 2.8, 0.76, 1.01 | 0.72, 0.46, 0.21 | none |
| Live, the hottest 5,000 | 0.25, 0.14, 0.24 | 4.0, 1.6, 3.4 | 0.50, 0.35, 0.77 | none |
| Live, 20,000 | 0.54, 0.26, 1.39 | 11, 3.9, 28 | 0.96, 0.46, 1.39 | none |

The sweeps of a burst took 128 erasures, then 2,048, then the rest. In a store of the last minutes each replaced most pages, and the cache starts again for a replaced page. A busy node therefore sweeps a set of up to 2 GiB once for the whole burst. With that, 20,000 erasures had a p99 of 4.2 and 4.6 s at 150,000 records/s on three cores of the shared guest. It was not timed on the idle one.

**The live workload misses a p99 of 1 s.** The tail is the counts. The erased riders have a tenth to a third of the rows, most of them not regrouped, and the first count has to find them by their traces on the one core that ingest leaves, while discovery keeps adding link tombstones.

**Wrong guesses.** The sort was the largest item of the profile, and removing it changed little: the cluster stayed saturated by the next item. I then assumed that a row names its owner and nothing else. Such a row has two fingerprints, so the first form of that shortcut never applied.

## The shortcut for owners

A read hides a row that lists the 40-bit fingerprint of its erased owner, without the matcher. The owner itself is compared by its whole digest. Another subject of the same row has that fingerprint once in 2^40 cases, and the row would then be hidden until the sweep, which still confirms on the bytes and keeps it. Confirming took half of the first pass. The shortcut was [removed later](fingerprint-collision-hides-a-row.md).

## Not built

- Cells that a scrub would take from the cache. A sweep needs the complete rows for derived links.
- The locator for reads. On day 30 the first read of a block still looks every pending fingerprint up in its index.
