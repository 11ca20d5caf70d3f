# The table of link tombstones outgrew the heap

## Problem

Every node keeps every link tombstone for 13 hours, and a [hash table](link-tombstones.md) of 6.2 B each found them. That was sized for 11 to 45 million. If 0.25% of the records name an erased rider in a new trace, 3.1 million records a second leave 360 million: 2.2 GB, and twice that while the table was rebuilt, on machines of 4 GiB.

## Options

| Option | Result |
|---|---|
| Keep a late link only on the holder of its link shard | Not built. A later record of the trace can arrive at any partition and is queryable before a round joins it, so either ingest or every count would make a remote lookup. |
| Expire late links sooner | Not built: it weakens the guarantee. |
| One filter over sorted runs, as for subjects | Not built. A false positive reads a block of every run, and each expiry rebuilds the whole filter. |
| One file, partitioned by hash | Not built. Rewriting it for each table is quadratic: by estimate 1% of a core at 3.1 million records a second, and half a core at 20 million. |
| **Sorted runs by time, each with a filter, within one memory limit** | Built. |

A slot has 40 bits of the trace hash and the sequence of its entry, in a table and in a run alike. So a table grows without reading an entry, and is nearly sorted when it is written. The rebuild of tables is gone, which decoded each entry about five times. At the limit a filter is built again, smaller, from its run: memory stays bounded, and the price is reads.

## Measurement

`BenchmarkLinkTombstones`, 45 million, two cores of a busy host, files on tmpfs. Three alternating runs, and one of the last column.

| | Table | Runs | Runs, prefetched |
|---|---|---|---|
| Heap, MB | 279 | 101 | 94 |
| Open, s | 4.6, 4.7, 4.7 | 2.9, 3.2, 3.4 | 3.4 |
| Slowest `Apply` of 100,000, ms | 325, 270, 271 | 154, 105, 79 | 86 |
| `CheckRows`, ns for each new trace | 168, 150, 154 | 464, 589, 528 | 240 |
| Uncached hit, µs | 77, 67, 66 | 63, 74, 79 | 64 |

I expected the processor to overlap the cache misses of six filters without a branch. It did not: seven probes for each fill its window. Loading the blocks of 128 rows first halved the time. The remaining 85 ns are 35 ns a record, about 0.4% of the write path.

## Limits

Nothing above 45 million was measured. With a Go memory limit of 3.2 GiB, 360 million get 10 to 12 bits each, so 0.5 to 1% of the misses read a block in each of about 15 runs. At 20 million records a second for 13 hours they would get 2 bits, and nearly every check would read many blocks: such a cluster needs 24 GiB a node. The entries take 18 to 47 B of disk each, and the slots 8.
