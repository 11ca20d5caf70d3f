# Segments as hourly blocks and as link state

## Problem

Segments were built for 8 million rows of one partition. [Regrouping](regrouping.md) makes blocks of 64 million rows from 72 partitions, with owners, and [link shards](whole-traces.md) of 41 million link rows. The aims were 36 bytes a row, 1 GiB for a merge, 3 ms to scrub a rider from a block, and 40 bytes and 60 ns a link row.

```sh
go test ./internal/segment -run '^$' -bench 'Block|Links' -benchtime 1x -v -segment.counts=false
```

The benchmark moves each trace of the lean workload to one of 46,875 riders. `-segment.riders rides` and `-segment.phones` select the other cases. Each figure is **one** run on a 32-thread EPYC at a load of about 25, so times vary by a quarter and more. They are process CPU times with the file in the page cache and nothing of it decoded, without fsync and without the count index.

## Blocks

| Case | Bytes a row: run, block | Peak heap of the merge | Rows of the mean rider who is present | Scrub: mean, median |
|---|--:|--:|--:|--:|
| Scattered, first version | 33.5, 32.1 | 882 MiB | 1,487 | 7.1 ms, 3.3 ms |
| Scattered, with gaps and deciding owners | 33.7, 32.1 | 729 MiB | 1,487 | 3.8 ms, 1.1 ms |
| Scattered, and index blocks merged instead of sorted | 33.7, 32.1 | 726 MiB | 1,487 | 3.1 ms, 1.0 ms |
| Rides | 33.4, 31.9 | 720 MiB | 2,265 | 3.3 ms, 0.5 ms |
| A resource for each phone and run | 34.2, 32.5 | 761 MiB | 1,487 | 2.4 ms, 0.9 ms |

A merge took 476 ns a row in the first version and 534 to 602 ns in the others. Tracking gaps is a likely part of that; the noise hides how much. One hot rider of the 3,000 is a quarter of the mean scrub.

| Decision | Reason |
|---|---|
| A page has a base offset for each partition, chosen so that its first offset equals that of the row before | A position takes 3.0 bytes. A base for the whole file would leave 18 bits of offset, 4.4 bytes by arithmetic, and a page could not be salvaged alone. |
| Owners are stored once a page | 0.08 bytes a row. |
| An owner decides a row that names nobody | The matcher needs the resource, and a rider's rows use most dictionary blocks. A backfill that patches a page lists new subjects as mentions, so the shortcut would then remove a row that names someone else. A header flag turns it off, and merges inherit the flag. |
| Dictionary entries store three gaps | Blanking a phone's resource searched every later page. Use counts would make each scrub rewrite most dictionary blocks. Gaps cost 0.2 bytes a row in a run, and nothing visible in a block. Their gain was not timed apart from the shortcut. |
| Index entries are sorted in chunks | Growing and sorting one slice tripled it: 150 MiB of the peak. |
| A merge reads entries beyond 48 MiB of a dictionary union on demand | It used to fail, and to be retried with fewer inputs. |

Most of the 139 writes of a scrub remove the fingerprints of keyless tokens from the subject index: each is in another block.

## Link rows

| | First version | Now |
|---|--:|--:|
| Bytes a row: cut segment, link shard | 41.1, 34.0 | 41.5, 35.2 |
| Building a cut segment, a row | 175 to 269 ns | 163 to 173 ns |
| Merging 40 runs, a row | 636 ns, 370 MiB | 317 ns, 221 MiB |
| Merging 120 runs, a row | | 319 ns, 625 MiB |
| Decoding, a row | 60 to 64 ns | 68 ns |
| 340,000 absent traces in a run | 27 pages, 12 ms | 5 pages, 6 ms |
| The same among 13.6 million rows | 110 pages, 62 ms | 6 pages, 32 ms |
| The same among 41 million rows | | 15 pages, 54 ms |

The 60 ns are missed. The profile is flat: two sorts, two indexes and eight integer columns for every 128 rows. The merge times include a garbage collector at `GOGC=10`, which measures the heap.

A binary search of fixed-width keys first made the lookup in a run slower, 18 ms, because each probe waits for the last. A bitmap of the block's keys, built only for many lookups, brought it to 6 ms. A join with 12 blocks and 60 runs still costs a core-second a round, or 0.3 µs for each of a node's rows.

## A wrong assumption

The design gave each shard a contiguous range of fingerprints. Indexes divide the same high bits among their blocks, so the owners of a row shard would fill 1/192 of the blocks, and a link shard loses 5 bits of each fingerprint. The first column above has that fault. Shards must be assigned by a hash of the key.
