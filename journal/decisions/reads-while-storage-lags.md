# Reads start with the spill while storage lags

## Problem

With the storage nodes paused 98% of the time, the queryable p99 was 9.8 to 14.6 s, against a target of 10. Such a node runs for 20 ms each second, and shares that with its pulls and scrubs. So a read costs one to three seconds for each call that it makes to one, in sequence.

## What was tried

| Step | Queryable, on a shared guest at a load of 40 to 90, one run each |
|---|---|
| No change | p99 19.6 s |
| A lookup without a match waits for no tombstone and no head | p99 18.5 s |
| The same, with a probe that prints each request | one count took 4 to 15 s |
| The spill first | one count mostly took 1 to 3 s |

**The wrong guess** was that the wait for tombstones was the cause. It was one call of four or five. The first replica refused the partition because it lagged, then the second, then the spill was read, and then storage again for the offsets before it.

A coordinator now remembers that it had to read the spill of a partition. It starts there until the spill shows that storage has caught up, or for 10 s after the last read. That changes only the order: if the spill or the rest fails, the read continues as before.

**Rejected.** A lagging replica could return what it has, and the spill the rest, which needs no memory of the lag. But such a replica may hold a lost history, and only the offsets that the spill has dropped are known to be right.

## Result

`tombline-load bench --only spill`, four cores of an EPYC guest, old and new side by side:

| Records/s | p99 before | p99 after | Maximum before | Maximum after |
|--:|--:|--:|--:|--:|
| 266,000 | 11.3 s | 6.4 s | 14.4 s | 6.6 s |
| 330,000 | 8.9 s | 4.2 s | 10.4 s | 4.9 s |
| 427,000 | 7.7 s | ended by the time limit of the comparison | 7.9 s | |

Two more runs of the new code had a p99 of 5.8 s at 305,000 records/s, and 4.0 s at 391,000. On the shared guest, single probes still took up to 15.7 s. A third of the starved node's CPU goes to scrubs and a third to pulls, and requests queue behind both.
