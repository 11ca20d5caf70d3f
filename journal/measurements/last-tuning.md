# The last tuning of the write path

## Problem

Rich and mostly-log traffic had 1.2 and 1.27 times the records a CPU-second of 0.3.0, and the target is 1.5. **The target is missed.** The changes below gain about 1% together.

## Stages

`scripts/compare-ingest --duration 60s --perf FILE`, then `scripts/summarize-profile FILE`, just before 72ee2977. Six clusters ran at once, each with three nodes on four cores of a dedicated 32-vCPU AMD EPYC guest, on tmpfs, with erased senders and exact counts. The figures are ns a record: the mean share in three profiles, applied to the median CPU time under the profiler. Phones ran at their peak. The rooflines are estimates for lean records.

| Stage | Roofline | Lean, 140,000/s | Mostly logs, 300,000/s | Rich, 100,000/s | Phones, µs a request | What bounds it |
|---|--:|--:|--:|--:|--:|---|
| Client network, handler | 90 | 440 | 350 | 540 | 42.9 | A read, a write and the headers of each request |
| Inflate | 190 | 300 | 270 | 700 | 8.8 | The sender's gzip; for phones, its code tables |
| Parse | 140 | 250 | 270 | 450 | 2.7 | A branch for each field |
| Match | 60 | 350 | 480 | 1,200 | 4.8 | A vector pass over each text, and a digest for each token |
| Tombstones, links | 15 | 280 | 240 | 370 | 2.0 | A cache miss in a filter for each subject and trace |
| Encode a batch with a drop | 0 | 240 | 200 | 650 | 0.8 | The log must not hold a dropped record, and nearly every batch of 500 has one. |
| Add to the builder | 60 | 160 | 150 | 230 | 2.5 | A copy into cold memory |
| Claim, forward, idempotency | 12 | 410 | 320 | 440 | 22.1 | A claim for each request, and two table entries for each drop |
| Raft, log | 120 | 520 | 320 | 780 | 9.5 | 25 commits a second in each partition, and the library's copy of each entry |
| Control log, discovery | 0 | 470 | 260 | 590 | 2.2 | A commit and a search for the late links of each cycle |
| Peer network | 350 | 1,270 | 900 | 2,090 | 9.9 | A system call at each end of a message, and TLS for each copy |
| Build the cut segment | 140 | 660 | 700 | 1,480 | 7.9 | An encoding, from rows that are read out of order |
| Copies of files | 270 | 400 | 360 | 950 | 3.6 | The page cache: each copy is read, written and read again to verify it |
| Join, link run | 50 | 260 | 210 | 390 | 3.9 | A lookup for each trace |
| Split, decode slices | 170 | 720 | 770 | 1,850 | 6.2 | Two decodings and an encoding |
| Build the run | 140 | 530 | 590 | 1,420 | 4.9 | An encoding and the value filters |
| Merge | 150 | 540 | 570 | 1,440 | 6.8 | The rows with a key are encoded a fourth time, so that a rider has few pages. |
| Scrubs | 0 | 290 | 180 | 510 | 0.3 | Late links patch the cut segments every 15 s. |
| Scheduler, monitor thread | 0 | 1,520 | 870 | 2,030 | 14.9 | Wake-ups from idle |
| Collection, probes, other | 0 | 400 | 220 | 550 | 6.8 |  |
| **Sum** | **1,960** | **10,000** | **8,240** | **18,670** | **163** | |

- **No stage has more than a sixth,** and apart from MinLZ in rich rows (7% over four encodings) no function has more than 5%.
- **Messages and wake-ups** (Raft, the control log, the peer network and the scheduler) are 38% of lean traffic and 28 to 29% of rich and mostly-log traffic. The passes after the log are 31 to 40%, and [no design removed one](../decisions/first-stage.md).
- **Phones** would need 100 µs. The client's socket and HTTP take 43, and the work on their ten records, from inflating to the merge, takes 55 µs.

**Wrong guess:** that the matcher explains the rich workload. It is 6%. An overloaded machine also misleads: there, scrubs took 10 to 15% because they reached the runs, and the scheduler 3%.

## Each change by itself

A whole run cannot show them: three alternating pairs gave 1.09, 1.02 and 0.97 for lean traffic, and the other workloads moved alike with the speed of the host. So the gain is the share of the stage, in the same three pairs. None adds state, and the steady resident size of a node stayed within the 8% by which runs differ.

| Change | Stage | Before, % | After, % | Gain |
|---|---|---|---|---|
| One iterator over sorted keys for the drop totals of a write or a poll, instead of a lookup each | Idempotency, lean | 2.5, 2.3, 2.3 | 1.8, 1.6, 1.5 | 0.7%; 0.4% for rich and logs. `BenchmarkWriteDrops`: 17 to 25 µs an increment before, 12 to 14 after, on a busy machine. |
| The severity text is parsed without the tables | Parse, mostly logs | 3.6, 3.6, 3.6 | 3.2, 3.4, 3.4 | 0.3% |
| A scrub omits Huffman coding where the page had none, and compacts subjects before it sorts them | Scrubs, rich | 2.9, 3.0, 3.0 | 2.7, 2.9, 2.6 | 0.2%, and nothing visible for lean rows |
| A shortcut for the usual attribute in the value filters | Run and merge, rich | 15.9, 15.9, 16.8 | 15.4, 16.0, 14.6 | About 0.5%, within the noise |

## Tried and not kept

| Attempt | Result |
|---|---|
| MinLZ's level "super fast" for a batch with a drop | `BenchmarkStages`, three pairs: rich 720, 677 and 745 ns against 727, 640 and 762, for 5% more bytes |
| `GOMAXPROCS=2` on four cores, lean at 140,000/s, beside the default | 1.09, 1.05 and 1.01 times the records a CPU-second |
| `GOMAXPROCS=1` | 1.07, 1.01 and 1.02, and the queryable p99 doubles to 4.5 s. So fewer processors at part load would win only a small part of the scheduler's 15%: most wake-ups come from the network, not from another thread. |
| `commit_delay: 25ms`, three pairs each at 100,000 and 250,000/s | The p99 of an acknowledgement is 40 to 46 ms instead of 53 to 55. It takes about 4% more CPU time (0 to 6), net of the drift that four other clusters showed in the same runs. |

A compressor that only matches the prefix and the suffix of the last value under the same key was rejected on paper. It might save 2% for rich rows, but it would be fitted to the generator, and each added byte is written three times.
