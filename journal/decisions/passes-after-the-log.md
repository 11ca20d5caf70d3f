# The passes over a row after the log

## Problem

With [regrouping](regrouping.md), a row is encoded four times after the log: into a cut segment, a slice, a run and a block. It is written to seven files and crosses the network up to five times. That was 3.5 of the 8.2 µs of a lean record, and the aim for this half was 2 µs. **The aim is missed.** No pass was removed; each became cheaper.

## How the numbers were taken

```sh
go test ./internal/stores/segment -run '^$' -bench Pipeline -benchtime 2x   # -segment.profile rich, -segment.logs
```

The benchmark takes 4 million rows through every pass without I/O. Its figures are from a Zen 5 guest at a load of 35 to 90, with the versions side by side, **one run each**. Differences under 10% are noise there, and so is each small step below. Cluster figures are `perf` samples of three nodes under `tombline-load services --protocol grpc --gzip`, through the last merge. The first measurement above is from four cores of an idle Zen 3 guest.

## Roofline and result

The old (`7ae5748`) and the new cluster ran at the same time on the Zen 5 guest, at a load of 30 to 40, three times: 200,000 lean records a second for 30 s, with a round each 12 s. **The final code was not measured on an idle machine.** Times are ns a record, kernel included, as the median and the range. The roofline is an estimate, with the rates of [segment-write-path.md](segment-write-path.md#roofline-and-result) and 0.5 ns for a byte that is written to a file or read from one.

| Stage | Roofline | Before | After | Network bytes a row |
|---|--:|--:|--:|--:|
| Add to the builder | 60 | 183 (170 to 196) | 229 (224 to 260) | |
| Build the cut segment | 140 | 705 (665 to 744) | 542 (489 to 592) | |
| Traces, the join and the link run | 50 | 252 (207 to 281) | 236 (235 to 245) | 14 |
| Decode pages, encode slices | 110 | 517 (467 to 576) | 647 (634 to 670) | 38.5 |
| Decode slices | 60 | 361 (353 to 397) | 287 (264 to 297) | |
| Build the run | 140 | 763 (710 to 804) | 665 (640 to 706) | |
| Merge the block | 150 | 736 (660 to 758) | 529 (527 to 545) | |
| Send, write, verify and remove four copies | 240 | 484 (441 to 500) | 456 (449 to 490) | 4 × 43 |
| **Sum, without the sockets** | **950** | **3,966 (3,730 to 4,246)** | **3,530 (3,528 to 3,809)** | **225** |

That is 5 to 11% in the three pairs, against 24% in the benchmark without I/O. On three nodes, a quarter of the copies and a third of the slices and traces stay on their node. The rest costs about 2.8 ns a byte on loopback, or another 500 ns. The store had too few files for a [locator](locator.md). A copy takes 39.3 bytes for each record or point, as before.

- **The new slices gain no CPU time in a cluster.** Their source pays more than their receiver saves, probably because the buffers of many shards leave the cache; the benchmark has two shards. They stay for their 4.7 bytes, which cost 30 to 85 ns on one-core machines.
- The rise of the first row is a lookup of names, which was removed after these runs.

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
| Cut segments in the order of arrival, not sorted by key (`a32b295` to `ed3b3b5`) | 1,905 and 1,984 against 1,903 and 1,997, and 0.5 bytes a row more. I expected sequential reads of the builder, but the spans of one trace arrive over a second, which is 17 MB of rows. |
| A small table of recent names in `Builder.Add` (`64ac5e8`) | About as much gained in the build as lost in `Add` in the benchmark. In a cluster the table was cold, and `Add` took 50 ns more. An [earlier entry](segment-write-path.md#each-change) had found the same. |
| Huge pages for the whole heap | 1,622 against 1,616, although a dependent load from 128 MiB fell from 304 to 210 ns. |
| Non-temporal prefetch of rows, to keep the symbol tables in the L2 cache | 1,765 against 1,616. |
| MinLZ's level "super fast" for transient pages | Rich: 4,484 against 4,510, and 4 bytes a row more. |
| Pages of 32 and 64 KiB | 9% and 10% less in all. Not used: a lookup and a scrub decode whole pages. |
| 24 bits instead of 14 as the price of an exception | No visible gain, 0.2 bytes a row more. It is 16. |

On these guests a load that misses the L2 cache takes 135 to 300 ns, and the L3 cache is of no use. Much of what remains is such loads: rows in sorted order, and tables by resource.

## Rejected on paper

The gains are estimates from the profile. Opaque rows and runs without slices were [built and timed later](encoding-once.md), and gain less.

| Design | Gain, ns | Why not |
|---|--:|---|
| Log batches as the first stage | 550 | A count or a search by service would decode every row of the last minute: about 0.9 s a node instead of 60 ms. Scrubs, salvage and audits would need a second kind of page. |
| The first stage only in the spill of the leader, with the log kept until its round | 280 | Erasures would wait for rounds to truncate the log, and each failover would rebuild a minute of segments. |
| Sources build the runs, without slices | 350 | On 28 nodes a block would merge 3,360 inputs, each with a dictionary. It would win only on three nodes. |
| Runs as opaque rows | 250 | Pages without owners could no longer be copied into the block, and a filter on one column would decode whole rows for an hour. |
| One exchange an hour, straight into blocks | 800 | The last hour would be 1,800 segments a partition, and an attempt would last minutes. |
| Direct I/O for second copies | 0 to 260 | It saves the zeroing of fresh pages, which costs 3 ns a byte only where the host takes free pages back. Queries read any holder, and would find the last hour cold. |

## Pacing

Yielding cannot help when other processes share the cores, and [showed no effect](rounds.md#pacing). On a node that has built a cut segment in the last 4 s, a round now has a budget of cores: its expected work, from the last round, over a third of the time in which its rows arrived, or over 7 s. So it cannot fall behind by pacing. Merges of runs get a sixth of the cores, or a quarter of one, while the node ingests or runs a round. A lower thread priority was rejected on paper: a descheduled thread would delay each garbage collection.

Two clusters ran at the same time on four cores each of the Zen 5 guest, at a load of 20 to 30 and 380,000 records a second, with a round each 12 s.

| Three runs | Ack p99, ms | p99.9, ms | Records a CPU-second |
|---|---|---|---|
| Without pacing | 83, 81, 71 | 116, 142, 160 | 145k, 158k, 151k |
| With it | 83, 78, 52 | 123, 107, 71 | 147k, 153k, 149k |

The gain is within the noise in the first run. Neither 20 erasures a second nor the pacing of merges was measured.

## Memory of a merge

A block of 64 million lean rows peaks at 441 MiB (`BenchmarkBlock`, one run; an earlier entry has 726). The counted runs take 115 MiB, the index entries 128, and the lists that let erasures pass a merge 84. Nothing bounded them for rows with many tokens. A merge now takes only inputs whose estimate fits 768 MiB, and a node with fewer than 8 cores runs one at a time. A shard beyond that stays in several blocks.

## The locator of a backlog

On 26 one-core storage nodes whose rounds were behind, the locator took 14% of the CPU time, more than all builds of runs. The storage replicas had passed 64 segments, and each erasure rewrote the subject runs whose members the last round had removed. A replica now needs 512 segments while rounds remove some. The gain was not measured. Two thirds of that time were merges, which also rewrite each entry of the shards about seven times an hour; fewer would cost reads in each lookup.
