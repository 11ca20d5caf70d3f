# Cost of building, merging and copying segments

## Problem

In a three-node profile, half of the 7.3 µs a record went to segments: `Builder.Add` 13%, writing the segment 15%, and merging on both storage replicas 25%. The goal for this half was 2 µs.

## How the numbers were taken

`go test ./internal/store -run '^$' -bench Store/none -store.partitions 3`, with `-store.rows` and `-store.segment-rows`. Times are process CPU in ns a row, kernel included, on a 32-vCPU AMD EPYC guest. *Idle* means that the machine ran only benchmarks. *Loaded* means a load average of 60 to 100 from other jobs, where times are higher and spread by 30% or more. Ranges hold every run.

## Roofline and result

The roofline is an estimate, not a measurement. It assumes 10 GB/s of cold memory for one core, 8 ns for a cached hash lookup and 1.5 ns for a packed integer. It takes 980 MB/s for MinLZ, and 0.9 ns a byte for a buffered write from the cluster profile.

| Stage | Work for a row | Roofline | Measured, idle (9 runs, segments of 260,000 rows) |
|---|---|---|---|
| Add | read 400 B, write 200 B | 60 | 83–93 |
| Build | sort and gather 270 B, 4 lookups, 17 integers, about 20 B of text, write 38 B | 140 | 395–465 |
| Copy, without the network | read, write and verify 38 B | 55 | 92–135 |
| Merge | read 38 B, decode and encode 17 integers and the text, 3 lookups, write 34 B | 150 | 367–546 |
| **A record**: add, build, merge and three copies | | **515** | **1,120–1,510** |

Build and merge are still about three times their roofline. Their profile is flat: the largest item is the lookup of each attribute in its page's table, at 16%, and no other function has more than 8%. A segment dictionary of frequent attributes would remove most of those lookups from merges. It was not built, because a page could then no longer be audited by itself.

## Each change

Loaded, 6.4M rows in segments of 200,000. The four versions ran side by side, four times, on rotating cores. Each row includes the ones above it.

| Version | Add | Build | Copy | Merge |
|---|---|---|---|---|
| Before (c8d8451) | 261–384 | 778–954 | 139–163 | 576–1,056 |
| Append-only builder, prefetching, union of dictionaries, short-string hash (1cbcc7b) | 128–186 | 639–785 | 126–169 | 850–1,009 |
| Sampled widths, grouped packing, aligned writes, verification with large reads (9ee8a8a) | 127–200 | 575–917 | 118–190 | 417–787 |
| Huge pages for the arenas (cfd1afc, removed) | 157–248 | 593–711 | 127–187 | 444–944 |

The changes within one row were not timed one by one. On the rich profile (loaded, 1.6M rows, three runs side by side), all of them together took add from 781–878 to 338–413, build from 2,445–2,653 to 1,588–1,808 and merge from 2,442–2,633 to 1,789–2,070.

- **Append-only builder.** `Add` runs after the commit, on any core, so every hash table that it touched was cold. It now copies each row into one contiguous record and interns nothing. The writer interns all symbols in one pass and prefetches each record 12 rows ahead.
- **A pool of our own.** Segments are 2 s apart and the garbage collector emptied the `sync.Pool` in between, so the arenas regrew for every segment. The benchmark reuses its builder and does not show this. In the cluster profile, loaded, `Add` fell from 15% of all CPU, half of it in `growslice`, to 3.6%.
- **The union of dictionaries did not speed up merging**, although I expected it to: it replaces cache misses in lookups by a second table of IDs. It stayed because it bounds the memory of a merge of 128 inputs.
- **Huge pages gained nothing.** Prefetch instructions were 8% of the profile, and I took that for page table walks. Idle, build took 395–465 with `madvise` and 418–449 without (588–606 in a first round, in which every stage was slow).

### Second round

| Change | Result, side by side on a busy machine, four runs, ns a row | Kept |
|---|---|---|
| Merge of 64 inputs: a tournament tree for the heap, one decoding scratch for all inputs, prefetch of the next winner's rows | Lean 550–577 to 467–509, and 470–530 to 369–465 in another series. Rich 1,275–1,598 to 1,320–1,610: nothing. | Yes |
| Also load the attribute values and dictionary IDs of a run in a loop of their own | Lean 376–480 against 467–509, rich nothing | No: too close to the noise |
| Huge pages for the builder's chunks, tried again | 444–474 against 457–484 | No |

[Adding rows at proposal time](ingest-cpu.md#second-round) took `Add` from 4.5% of a node to 2.2%.

## Merging once

Three nodes on four cores, idle, 10M records, three alternating runs, every answer verified:

| | Records/CPU-s | Acknowledgement p99 |
|---|---|---|
| Each replica merges | 150k, 203k, 209k | 126, 40, 38 ms |
| **One merges, the other copies** | 210k, 214k, 227k | 38, 38, 38 ms |

The gain is 5% at the medians, or 0.26 µs a record; the 150k run was the first on a fresh machine. The price is 34 B a row of network traffic between storage nodes, and the second replica keeps its small segments for a moment longer. Merging on each replica is the state up to 1cbcc7b, and remains as the fallback.

The replicas do not negotiate. Both see the same segments and so mostly choose the same inputs, and a hash of the first offset says whose turn it is. That is even only in the long run: in a run with 6 merges, one of three nodes wrote two thirds of the merged bytes. A replica adopts the peer's end offset, whether it copies or merges, so replicas whose boundaries have diverged agree again after one merge.

Checksums prove only that the copy is what the peer wrote. After a log recovery, replicas can hold different rows, so such a range is never copied, and every copy must have at least the local row counts.

## Fan-in and levels

Idle, three runs. Segments of 260,000 rows are 130,000 rows a second at a cut every 2 s.

| Rows a second | Fan-in | Written by merges, B/row | Merge | Segments at the end |
|---|---|---|---|---|
| 130,000 | 8 | 68.4 | 802–824 | 1 |
| 130,000 | **128**, which the cap of 8 Mi rows makes 32 | 33.9 | 408–471 | 1 |
| 130,000 | 128, with a cap of 2.1M rows | 34.5 | 420–456 | 4 |
| 30,000 | 8 | 70.9 | 913–971 | 2 |
| 30,000 | 32 | 68.6 | 875–931 | 1 |
| 30,000 | **128** | 34.0 | 507–577 | 1 |
| 2,000 | 128 | 72.9 | 1,147–1,355 | 1 |

A level costs about 0.4 µs whatever its fan-in, so the best fan-in is the one that reaches a final segment in one level. The price is up to 128 small segments a partition, each of which a lookup probes. A smaller cap saves no CPU and multiplies the segments that erasures probe. A larger one would make erasures cheaper, but a merge of 8 Mi rows already takes 4 s of the 10 s that it may hold an erasure back.

At 2,000 rows a second, build costs 861–949 and a copy 686–806: about 4 ms a segment beyond the cost of its rows, for three file creations and their fsyncs. Overwriting the `state` file in place would save one creation and one fsync. That is under 1% at 30,000 rows a second, so it was not done.
