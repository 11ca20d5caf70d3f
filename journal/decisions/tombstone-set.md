# The tombstone set

## Problem

Every node checks every record against all tombstones, without a remote call. The budget at 10 million tombstones is 64 MB of heap and 5% of ingest CPU, which is 200 ns a record at 250,000 records a CPU-second. A restart must not take long, and a view must never miss a tombstone at or below its stamp.

All figures are from a 32-vCPU AMD EPYC guest that was shared with other work (load average 25 to 40), so the times are pessimistic. `go test ./internal/tombstone -run xxx -bench TenMillion -v` repeats those of the chosen design.

## Options for the membership test

| Option | Heap | Miss |
|---|---|---|
| Go map from digest to sequence | 447 MB, 9 s to build | 364 to 435 ns |
| Blocked Bloom filter, one row at a time | 35 MB | 152 and 168 ns in two runs |
| The same, loading each block while walking the rows, then testing | 35 MB | 104 ns |
| The same, collecting the block addresses, loading them in a loop of their own, then testing | 35 MB | **29 ns** |

A miss is one cache line, but a 30 MB filter is in no cache, so the cost is memory latency and the only remedy is to overlap the misses. The first attempt loaded the blocks in the loop that walks the rows and computes the addresses. I expected that to be enough, and it gained only a third. A microbenchmark of the filter alone, three rounds each, in ns a probe:

| Pages | No prefetch | Load while walking | Loop of loads |
|---|---|---|---|
| 4 KiB | 148, 140, 96 | 71, 71, 46 | 39, 38, 21 |
| `MADV_HUGEPAGE` | 92, 110, 98 | 50, 63, 55 | 25, 34, 27 |

Huge pages gain less than the spread between rounds once the loads overlap, and need `unsafe` and a Linux call, so they are not used.

False positives measured at 10 million: 0.42% with 12 bits a tombstone, 0.091% with 16, 0.008% with 24. A false positive reads one block of every run, so the filter is built with 24 bits and replaced at 16. The replacement is built in the background beside the old filter. Readers never wait, and `Apply` waits only while the newest tombstones are added. A chain of filters would avoid the rebuild but cost a cache line for each link; it was not built.

## Exact confirmation

Sorted runs with one first digest in memory for each 2 KiB block. A hit on a cold digest took 5.8 µs with 7 runs and 8.4 µs with 10, from the page cache. A direct-mapped cache of 4,096 results keeps a replaying phone, or a busy rider who happens to be a false positive, off the disk.

The index only grows and stores the earliest sequence of each digest. An old view can therefore use the current filter and runs and ignore later sequences, so views pin nothing and need no release.

## Opening

Nothing derived is persisted except the runs. The filter block of a digest rises with the digest, so adding a sorted run writes memory sequentially, and the same pass verifies every checksum. Opening 10 million tombstones took 1.05 and 1.25 s from the page cache. It reads all the files, about 410 MB, so a cold disk adds its read time. A persisted filter would save most of that, at the price of one more format that can be stale.

## Loading

10 million tombstones in deltas of 10,000: 13.5 and 15.0 s, slowest `Apply` 75 and 107 ms, peak heap 42 MB while a filter grows, 35 MB after a restart.
