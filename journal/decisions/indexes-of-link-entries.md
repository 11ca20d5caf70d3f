# The index of a link entry holds hashes, not tombstones

**Problem.** A sweep of 4.5 million traces spent 63 to 70% of its time on building indexes of link entries again. See [the bug](../bugs/large-erasures-are-superlinear.md).

| Option | Result |
|---|---|
| More slots in the cache of weak pointers | An index held its whole entry, about 40 KB. Each miss allocated that, which caused the garbage collection that emptied the cache. Not built. |
| Strong pointers to the same indexes | 180 MB for 4.5 million traces, on a node of 1 GiB. Not built. |
| No index: read and scan the entry for each lookup | Linear, but an estimated 8 µs for each of several lookups of a trace. Not built. |
| Two bytes of each hash, and the offset and checksum of each 32 tombstones | **Chosen.** 3 to 6 bytes a tombstone. A lookup reads about 700 bytes from the page cache. |

The cache takes at most a twelfth of the Go memory limit, which is 8 to 17 million tombstones at 614 MiB, and is emptied 15 s after its first index. It evicts nothing, because a sweep uses all entries evenly. Beyond its size a lookup reads and scans one entry, which is a constant cost; that was not measured.

## Measurements

Three nodes with all roles, each with `GOMAXPROCS=1` and `GOMEMLIMIT=614MiB`, on four cores of a busy machine. Each trace has two spans. One cluster stored all five riders, who were erased in this order, once.

| Traces of the rider | Seconds | CPU seconds | CPU µs a trace |
|--:|--:|--:|--:|
| 250,000 | 22 | 31 | 124 |
| 500,000 | 31 | 64 | 128 |
| 1,000,000 | 45 | 104 | 104 |
| 2,000,000 | 90 | 193 | 97 |
| 4,000,000 | 155 | 435 | 109 |

In the tester's case, 750,000 traces took 53 CPU seconds, and 4.5 million took 412 and 149 s. Before, those had not completed after 240 s and 531 to 648 CPU seconds. Ten times that size was not run.

A cluster with only 750,000 traces, in alternating runs: 47, 45 and 46 CPU seconds before, and 47, 56 and 55 after. The read of a chunk costs a system call that the old cache saved while it was large enough.
