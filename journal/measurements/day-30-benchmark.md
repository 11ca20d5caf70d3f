# The day-30 benchmark

## Problem

Every figure came from a store that was minutes old. Torvik's has 8.8 × 10¹² rows, which no test machine holds. [load-tools.md](../../docs/internals/load-tools.md#day30) describes the command and [the figures of 0.2.0](figures-of-0.2.0.md#day-30) have its first results. This entry has the model, the competing designs and the mistakes.

All times are from a 32-vCPU EPYC guest that other work kept at a load average of 25 to 170. CPU times there are a quarter or more above those of an idle machine, and waits for the disk far more.

## Shrinking the store

A rider's cost depends on how much that rider sends in an hour, not on how many others there are. So the riders are a stratified sample, each at the full rate of its stratum, and event time is simulated. 23,328 riders make half of a full block. 27 make a window of 37,000 rows, which closes in 300 ms, and each of them has a true month of 660,000 rows on average.

| Attempt | What went wrong |
|---|---|
| Unit costs from 18 windows with blocks of 640,000 rows | 39 ms a file for a busy rider. A small block has as many dictionary entries as a full one, so a rider owns a hundred times as many, and each orphan starts a search. The dense store is now one large block, and the month has 3 services. |
| Predicting the month from the dense block | The same cause in reverse. The month is now predicted from 48 windows of its own kind, which tests growth with age, and the dense costs are cross-validated. |
| A linear cost in files and rows | It put 46 ms on each file, and 262 cores on the cluster after a fit had also charged the collectors for files. Rows share count blocks, so there is a square-root term, and collectors pay only for erasures and traces. |
| The generator's steps of 12,800 rows crossed the hours | A third of the traces became late links. An hour now ends with its last trace. |
| All event times of a step were equal | The gaps made regular rows count as future rows. They are now spread. |
| 4 of 27 riders had a wrong clock | Their neighbors in a page count as future subjects too, so most lookups planned all 720 blocks. |
| `write_bytes` of `/proc` | It counts a whole large folio for a write of 20 bytes: 178 MB for one erasure. `wchar` is used. |

## The model

For a rider with *t* traces and *s* sessions (bursts or rides) an hour, in windows of *S* row shards:

| Files of one copy | Expected number |
|---|---|
| The rider's own block of a window | 1 − exp(−*s* × (1 h + length of a session)) |
| Other blocks | Those hit by the traces with a second rider or a late root, which come in sessions and fall into random shards |
| Link files | The same for all traces in 12 windows, and for the late ones in the others |
| The open window and the cut segments | The same for 60 runs of 30 s, and for 45 s of partitions |

An erasure costs a constant, plus terms for its files, its rows, the square root of the rows in each file, and its link tombstones. The five are fitted by non-negative least squares to single erasures with and without links. The mean scattered rider is in 2,160 file copies, of which 1,220 are own blocks; a rider who takes rides in 600; and with 1% late links in 3,790.

In the dense store a sweep changes one block, which alone pays for the redo log and for waking an idle process. At the full size it changes 80 files a node. The projection therefore charges the difference between 10 rows there and 10 rows in the compressed store once for each node. That also removes some real fixed cost of a large block, so the next row of the report gives the figure without it.

These inputs are not measured by the command:

| Input | Source |
|---|---|
| 0.82 cores for the locator | 240 ns a row, estimated in [locator.md](../decisions/locator.md) |
| 0.14 cores and 900 MiB a node for the lookups in 12 hours of links | [rounds.md](../decisions/rounds.md#looking-up-12-hours) |
| 1 core for verification | An estimate: 700 TB in three days are 2.7 GB/s |
| 4 final locator runs a node | 12,000 files at about 3,000 a run |
| 12 partners of 100 MB/s, used to 85% | [shard-placement.md](../decisions/shard-placement.md#placement) |

Not covered: lookups at the full size also probe the cut segments of the last minute, which are in the page cache. About 3% of the blocks would take a rider for a future subject, because the summary has 16 bits, which adds some 55 reads. The month has two storage nodes, so it runs without the probe of the owner's shards, which needs four.

## The competing layout

`773e8e0` (reverted) sends a row to the shard of its trace instead of its owner; a run is still sorted by owner. That is the stored result of regrouping by trace only. `feba3ba` gives both layouts a window of 28 row shards. They ran at the same time on 16 million rows, three times, and erased the same 20 riders, evenly spread over the ranks.

| Scattered riders | By owner | By trace |
|---|--:|--:|
| CPU of the load, µs a row | 8.97, 8.25, 8.51 | 9.10, 8.59, 8.62 |
| Files that an erasure of 419 rows changes; the model | 3.5, 3.7, 3.4; 3.8 | 31.1, 29.2, 30.5; 29.7 |
| Its CPU on the storage nodes, ms | 73, 95, 92 | 179, 239, 247 |
| Its writes, MB | 1.4 | 3.7 to 3.9 |
| File copies of the mean rider on day 30, by the model: scattered | 2,160 | 44,300 |
| The same with rides | 600 | 5,740 |

Each further file took 4.7 ms (3.8 to 5.7), so the 42,000 further files project to 46 more cores, and with rides to 5.6. A real layout by trace would also drop the exchange of trace digests, which is under 0.2 µs a row or 0.7 cores. The sample with rides had no rider in a ride, so its times say nothing.

## Where an erasure goes

**I expected 3 ms for each block, and found 18 to 22.** The earlier 3 ms were without the count index, the disk and the locator. In a cold block of 64 million rows, a rider with 540 rows took 11 ms in the segment alone:

| Part | Reads | Writes |
|---|--:|--:|
| 34 keyless tokens, each in another block of the subject index | 68 | 68 |
| The count index | 40, of 550 KB | 11, of 127 KB |
| Three pages, their entries and the header | 16 | 8 |

The tokens are trip and payment IDs in log bodies. Each also takes a read and a write in the locator. The mean rider has 40,000 of them under either rider model.

| Change | Result |
|---|---|
| Start the reads of a scrub together (`readahead`), also in the locator | A cold read of 4 KiB takes 18 µs of CPU instead of 65. Planning took 5.8 and 6.2 ms instead of 8.0 to 10.8, on different riders. On real processes an erasure in two blocks took 47 ms instead of 62, once. |
| Search the locator once for all link shards of a discovery | An absent rider in the month took about 150 reads instead of 1,550. |
| Read the dictionary blocks of a page together | A rider's newest 100 spans in a cold block took 69 reads instead of 358. |
| `FADV_RANDOM` | No gain: 9.6 ms against 9.2. |
| Redo batches of 32 MiB instead of 8 | Sweeps of 1.06, 1.08 and 18.7 s against 1.65, 1.34 and 1.93 s, on different riders. The shared disk hid any effect, so it was not kept. |

A page with one owner was already zeroed without being encoded.

### Leaving tokens in the indexes

`799d273` (reverted) leaves the fingerprints of the keyless tokens of erased rows in the locator, or in every index. The first also bounds the gain of a locator with keys too short to need scrubbing. The difference between the two bounds that of a token index for each range of pages, which would keep the guarantee; neither of those was built. Three alternating series of 16 erasures of about 950 rows in two copies of the dense block, less the cost of an absent rider:

| | CPU, ms | Reads | Written, MB |
|---|--:|--:|--:|
| As built | 36, 68, 72 | 820 to 950 | 2.1 to 2.4 |
| Tokens stay in the locator | 40, 59, 55 | 470 to 580 | 1.6 to 1.8 |
| Tokens stay everywhere | 34, 39, 32 | 260 to 280 | 1.3 |

That is up to half, so it would not reach 3 cores for scattered riders by itself. It leaves a keyed fingerprint of an email address that only erased records had, so it is rejected.

Sharing sweeps was rejected on paper. The 14 erasures of a minute fall into 196 shards, so 7% of them would share a block. It would save most of the fixed cost of an erasure, which is one to three cores of the projection.

## Three runs

Each cell is scattered, rides and late. The write path of e9dc277 shows the speed of the host; the targets were set where it was 163k.

| Commit | Load average | Write path of e9dc277 | All CPU, records/CPU-s | Erasure cores | Those of e9dc277 |
|---|--:|--:|--:|--:|--:|
| [b0c0580](figures-while-regrouping.md#day-30) | 12 to 32 | 478k | 249k, 266k, 210k | 2.8, 1.6, 3.6 | 24, 9 |
| 9de10fd | 22 to 218 | 141k | 100k, 100k, 74k | 5.6, 3.3, 11.2 | 189, 42 |
| 52ec000 | 20 to 150 | 201k | 125k, 144k, 105k | 6.4, 3.4, 8.1 | 100, 31 |

The first meets both targets, but only because its host was fast. The last is the published one, and has these inputs and checks.

| Inputs | scattered | rides | late | e9dc277 scattered | e9dc277 rides | Target |
|---|--:|--:|--:|--:|--:|--:|
| Write path, records/CPU-s | 189k | 191k | 159k | 201k | 204k |  |
| Erasure p99 at full load, s | 9.22 | 6.89 | 11.7 | 2.49 | 2.98 |  |
| Scrub CPU for 10 rows of a file, ms | 7.47 | 7.8 | 10.8 | 7.29 | 8.49 |  |
| Scrub CPU for 1,000 rows of a file, ms | 22.1 | 34.4 | 21.3 | 34.9 | 40.8 |  |
| Of both, shared by a sweep, ms | 6.1 | 0.794 | 9.12 | 0 | 0 |  |
| Written for 1,000 rows of a file, KB | 872 | 1750 | 1090 | 933 | 940 |  |
| CPU for a discovered trace, µs | 273 | 248 | 329 | 0 | 0 |  |
| Probe CPU for a stored file, µs | 0.824 | 2.32 | 2.68 | 0 | 0 |  |
| Files of the largest store | 2890 | 2890 | 2900 | 16 | 12 |  |
| Its restart, s | 0.752 | 0.749 | 0.752 | 1.39 | 1.66 |  |
| Rebuild rate of a receiver, MB/s | 66.6 | 66.3 | 59.5 | 31.6 | 31.7 |  |
| Peak resident size of a node, MiB | 1430 | 1070 | 1320 | 823 | 726 |  |
| File copies of the mean rider* | 2160 | 596 | 3790 | 79k | 15.7k |  |
| Writes of erasures, MB/s a node* | 7.52 | 5.16 | 10.2 | 31.5 | 10.3 |  |
| 20,000 at once: 6 cores of each node, min* | 40.2 | 15.9 | 52 | 853 | 265 |  |
| 20,000 at once: a disk of 1 GB/s, min* | 22.2 | 14.3 | 35.6 | 321 | 149 |  |
| The hottest rider: 6 cores of each node, min* | 5.7 | 3.42 | 12 | 2.09 | 2.88 |  |
| The hottest rider: a disk of 1 GB/s, min* | 2.92 | 2.61 | 5.78 | 0.684 | 1.63 |  |
| Sweeps of the largest store's hottest rider on this disk, s | 7.99 | 11 | 11.4 | 6.53 | 6.31 |  |

| Predicted / measured, for one erasure | scattered | rides | late | e9dc277 scattered | e9dc277 rides | Target |
|---|--:|--:|--:|--:|--:|--:|
| Dense store: rows of a request | 159k / 158k | 159k / 149k | 159k / 159k | 36.5k / 36.4k | 36.5k / 37.4k | ± 25% |
| Dense store: CPU, fitted to the other half, ms | 412 / 425 | 450 / 444 | 510 / 534 | 275 / 298 | 199 / 213 | ± 25% |
| Month: changed files | 1410 / 1390 | 112 / 112 | 1840 / 2000 |  |  | ± 25% |
| Month: rows | 708k / 702k | 708k / 698k | 710k / 707k |  |  | ± 25% |
| Month: link tombstones | 1700 / 1710 | 1700 / 1980 | 1890 / 1820 |  |  | ± 25% |
| Month: CPU, ms | **2910 / 4730** | 1970 / 1670 | **4010 / 6790** |  |  | ± 25% |
| Month: storage CPU of its hottest rider, ms | **33.7k / 23.9k** | 29k / 27.3k | **56k / 35.5k** |  |  | ± 25% |

## What is left

- [cold-scrub.md](../decisions/cold-scrub.md) continues with the cost of a block, and with the searches that planned every block.
- [bursts.md](../decisions/bursts.md) continues with the burst and the hottest rider.
- The hottest rider's link rows each rewrite a page of a link shard.
