# The passes after the cut segment stay

## Problem

The join, the split, the run and the merge took 2,560 of 7,900 ns a lean record, against a roofline of 510. Tuning had [gained under 6% twice](encoding-once.md), so the aim was to remove work. **No pass and no copy was removed.** What gained was the work that erased senders add: [sweeps](sweep-interval.md), and the test below. This change leaves the format as it is.

## Profile

`scripts/compare-ingest --duration 70s -- --rate 150000` with `perf`, on a Xeon guest at a load of 50 to 70, where a record took 11,900 ns in all.

| ns a record | | Largest parts |
|---|--:|---|
| Cut segment | 810 | Encoding pages 241, the test for erased traces 77, symbols 125, indexes 73 |
| Join and link run | 348 | |
| Split | 659 | Decoding pages 223, collecting rows 100, encoding blocks 142 |
| Decoding slices | 272 | |
| Run | 606 | Encoding pages 260 |
| Merge | 489 | Rows with a key 345 |
| Copies, without the sockets | 285 | Writing 40%, verifying 30% |

The profile is flat. Of the 3,180 ns of the passes, the largest functions are the search for repeated strings (133), the search of the pending tombstones (132) and MinLZ (107 for pages). All others are under 90.

## Kept: a bit filter before the pending tombstones

With erased senders, every build and split has pending link tombstones, and hashed the trace of each row to search their sorted list. A list now has a filter of 32 bits a hash, and a build tests a trace once. Relative to the merge, which has no such test, the cut segment fell from 1.66 to 1.30 and the run from 1.24 to 1.15, in one run each. The split did not change beyond the noise.

## Built and not kept

`07aa6705` has these behind `TOMBLINE_DESIGN`. They ran in `BenchmarkPipeline`, three times each in turn, at a load of 60 to 100. Single runs were up to 80% slower, so each figure is the least of the three, and a difference under 10% is noise. Times are ns a row, lean and rich.

| Design | Stage | Before | After | Bytes a row, before | After |
|---|---|---|---|---|---|
| `copy-pages`: the merge copies every page | Merge | 436, 1,065 | 196, 325 | 37.4, 95.2 | 38.6, 101.7 |
| `plain-slices`: no MinLZ in slices | Split and its decoding | 576, 1,580 | 528, 1,429 | 38.2, 97.6 | 47.0, 202 |
| `plain-runs`: no MinLZ in the run pages that a merge encodes again | Run | 424, 1,119 | 388, 976 | 40.0, 103.5 | 45.5, 184 |
| `no-huffman` | Run and merge | 860, 2,184 | 737, 2,067 | 37.4, 95.2 | 37.9, 101.7 |
| `large-cut-pages`: 64 KiB | Cut and split | 852, 2,285 | 762, 2,221 | 39.3, 104.2 | 37.9, 93.1 |

| Design | Why not |
|---|---|
| `copy-pages` | It saves 2% of a lean record. A rider then has [twice the pages](encoding-once.md#what-was-kept), and erasures on day 30 must not cost more. |
| `plain-slices` | A byte between nodes costs about 3 ns on loopback and more between machines, which is half of the gain for lean rows and twice the gain for rich ones. For only the slices that stay on their node it would save a third of 48 and 151 ns on three nodes, and nothing on many. |
| `plain-runs` | A run is written twice and sent once, at about 5 ns a byte together. |
| `no-huffman` | Under 1%, for stored bytes that the value filters need. |
| `large-cut-pages` | Under 1%. Late links would patch nearly every page instead of half of them. |

## Rejected on paper

| Design | Why not |
|---|---|
| Slices are sorted pages, and the run is their merge | It is cheaper only if the pages without a key are copied. The spans of a trace come through several partitions, and the run is where they meet. Each fragment that stays apart costs a trace ID, a parent ID and an index entry, about 27 bytes. |
| Rows without an owner stay on their source | The same |
| Pages go to the builder undecoded | Only the 27% of the rows whose key is known at the cut are in such pages. The 23% that get an owner in the join share pages with those that never do. About 130 ns. |
| Both holders merge, instead of one that the other copies | A merge takes 489 ns, and the copy of a block about 200 with its sockets. That reverses where a byte between nodes costs over 11 ns. |
| No merge for a window of few runs | It would take 4% off a benchmark of a minute, and nothing off a window of 120 runs. |
| Huge pages | The first touch of 512 MiB took 0.13 ns a byte once and 11.8 the other time, against 0.6 without. |

## What bounds the passes

A row is decoded three times and encoded four times after the log, at 430 to 550 ns an encoding and about 200 a decoding. In the profile, about a fifth of that is the translation of resources, which no two files number alike, and a seventh waits for rows that are read in another order.

## Day 30

`tombline-load day30 --workloads scattered --dense-riders 8000 --month-windows 180`, one run each on three cores at a load of 50 to 60. They are too noisy to show a gain.

| | Release 0.3.0 | `16d2240f` |
|---|--:|--:|
| 20,000 erasures a day, cores* | 6.85 | 4.72 |
| The same if no two files shared a sweep* | 8.35 | 7.3 |
| 20,000 at once; the hottest rider, min* | 33; 4.95 | 33; 5.54 |
| Cold reads of a trace; of a rider's newest 100* | 308; 402 | 284; 415 |
