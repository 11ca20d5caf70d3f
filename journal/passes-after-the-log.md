# The passes over a row after the log

## Problem

With [regrouping](regrouping.md), a row is encoded four times after the log: into a cut segment, a slice, a run and a block. It is written to seven files and crosses the network up to five times. That was 3.5 of the 8.2 µs of a lean record, and the aim for this half was 2 µs. **The aim is missed.** No pass was removed; each became cheaper.

## How the numbers were taken

```sh
go test ./internal/stores/segment -run '^$' -bench Pipeline -benchtime 2x   # -segment.profile rich, -segment.logs
```

The benchmark takes 4 million rows through every pass without I/O. Its figures are from a Zen 5 guest at a load of 35 to 90, with the versions side by side, **one run each**. Differences under 10% are noise there, and so is each small step below. Cluster figures are `perf` samples of three nodes on four cores of an idle Zen 3 guest, under `tombline-load services --protocol grpc --gzip`, through the last merge.

## Roofline and result

RESULT

## Each change

Lean rows, ns a row, each pair from one side-by-side run. A row holds only the passes that the change touches.

| Change | Before | After |
|---|--:|--:|
| Vector loops for integers and repeated strings; the tokens of a resource kept between segments; no Huffman coding in pages that are encoded again; a cache of attribute keys; runs and IDs decoded without branches (`bbe8053`). Cut, split, run, merge | 524, 357, 517, 451 | 452, 324, 459, 380 |
| The strings of many rows looked up in one loop; 8 bytes a row in the sort (`9a54a72`). Cut, run, merge | 488, 522, 380 | 502, 470, 344 |
| Slices by column with repeated strings stored once; the rows of a run bucketed by key (`a32b295`). Split, fill, run | 331, 237, 442 | 341, 178, 420 |
| The same, bytes of a slice: lean, rich, mostly logs | 43.2, 103.5, 42.9 | 38.5, 97.9, 38.9 |
| The buckets by themselves, two runs. Fill and run together | 668, 676 | 623, 659 |
| Hashing and comparing strings in separate loops, symbols loaded for 64 rows at a time (`a32b295`). Cut, split, run | 406, 328, 387 | 381, 303, 369 |
| Dictionaries of up to 16 MiB, IDs resolved when a page is read (`db38385`). Rich merge; its bytes | 1,315; 101.1 | 994; 94.6 |
| The vector loops by themselves, against the portable ones. All passes | 2,527 | 2,106 |
| Everything: lean, rich | 2,763; 6,741 | 2,106; 4,510 (the rich pair is from two runs) |

Without Huffman coding, a cut segment grows from 38.3 to 39.3 bytes a lean row, and by about 7% for a rich one. A run grows from 39.3 to 39.8, and stays that way if it is the only one of its window. A block stays at 37.2.

## What failed

| Attempt | Result |
|---|---|
| AVX-512 (`bbe8053`, replaced in `ed3b3b5`) | 25% faster on the development machine, and nothing in the first cluster benchmark: 3,491 and 3,563 ns before, 3,512 to 3,543 after. That machine is a Zen 3 and ran the portable loops, in which the new slices cost 130 ns more than the old. AVX2 is as fast on the Zen 5: 2,106 against 2,124. |
| One branch-free vector lookup for each string, called for each row | 46 ns a row, no better than the hash table before it. Its 100 cycles of latency overlapped with nothing. A loop over many rows gave 36 to 42, because each store waited for the comparison before it. Two loops with a branch give 19 to 32. |
| Cut segments in the order of arrival, not sorted by key (`a32b295` to `ed3b3b5`) | 1,905 and 1,984 against 1,903 and 1,997, and 0.5 bytes a row more. I expected sequential reads of the builder, but the spans of one trace arrive over a second, which is 17 MB of rows. The cluster figures above include it. |
| Huge pages for the whole heap | 1,622 against 1,616, although a dependent load from 128 MiB fell from 304 to 210 ns. |
| Non-temporal prefetch of rows, to keep the symbol tables in the L2 cache | 1,765 against 1,616. |
| MinLZ's level "super fast" for transient pages | Rich: 4,484 against 4,510, and 4 bytes a row more. |
| Pages of 32 and 64 KiB | 9% and 10% less in all. Not used: a lookup and a scrub decode whole pages. |
| 24 bits instead of 14 as the price of an exception | No visible gain, 0.2 bytes a row more. It is 16. |

On these guests a load that misses the L2 cache takes 135 to 300 ns, and the L3 cache is of no use. Much of what remains is such loads: rows in sorted order, and tables by resource.

## Rejected on paper

None of these was built. The gains are estimates from the profile.

| Design | Gain, ns | Why not |
|---|--:|---|
| Log batches as the first stage | 550 | A count or a search by service would decode every row of the last minute: about 0.9 s a node instead of 60 ms. Scrubs, salvage and audits would need a second kind of page. |
| The first stage only in the spill of the leader, with the log kept until its round | 280 | Erasures would wait for rounds to truncate the log, and each failover would rebuild a minute of segments. |
| Sources build the runs, without slices | 350 | On 28 nodes a block would merge 3,360 inputs, each with a dictionary. It would win only on three nodes. |
| Runs as opaque rows | 250 | Pages without owners could no longer be copied into the block, and a filter on one column would decode whole rows for an hour. |
| One exchange an hour, straight into blocks | 800 | The last hour would be 1,800 segments a partition, and an attempt would last minutes. |
| Direct I/O for second copies | 0 to 260 | It saves the zeroing of fresh pages, which costs 3 ns a byte only where the host takes free pages back. Queries read any holder, and would find the last hour cold. |

## Pacing

PACING

## Memory of a merge

A block of 64 million lean rows peaks at 441 MiB (`BenchmarkBlock`, one run; an earlier entry has 726). The counted runs take 115 MiB, the index entries 128, and the lists that let erasures pass a merge 84. Nothing bounded them for rows with many tokens. A merge now takes only inputs whose estimate fits 768 MiB, and a node with fewer than 8 cores runs one at a time. A shard beyond that stays in several blocks.

## The locator of a backlog

On 26 one-core storage nodes whose rounds were behind, the locator took 14% of the CPU time, more than all builds of runs. The storage replicas had passed 64 segments, and each erasure rewrote the subject runs whose members the last round had removed. A replica now needs 512 segments while rounds remove some. The gain was not measured. Two thirds of that time were merges, which also rewrite each entry of the shards about seven times an hour; fewer would cost reads in each lookup.
