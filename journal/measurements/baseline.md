# The baseline

The tag `baseline` is commit `f8a25a90895b30362ff57d226070c1a77da653ee`, the first with the whole main job: OTLP in, the replicated log, segments on two storage replicas, queries, completed erasures, `inspect`, the commands, and the tests with real processes and a real Collector.

Three nodes share four cores of an otherwise idle 32-vCPU AMD EPYC guest. The generator runs on other cores, sends round-robin, and files an erasure every 4 s:

```sh
taskset -c 0-3 tombline dev --dir DIR
tombline-load services --cluster-file DIR/cluster.json --rate 400000 --duration 30s --erasure-rate 0.25
```

| Run | Records/CPU-s | Ack p50 ms | Ack p99 ms | Log fsyncs on one node |
|---|---|---|---|---|
| 1 | 128,881 | 12.2 | 241.9 | 8,228 |
| 2 | 138,195 | 10.8 | 54.8 | 8,454 |
| 3 | 136,014 | 11.0 | 45.8 | 8,505 |

A few commits earlier, on a busy machine, both copies together took 68 bytes a record, a record was queryable after 2.4 s (p99 3.2 s), and an erasure completed in 3.3 s (p99 3.6 s).

The first estimate was 2.5 µs a record; the baseline takes 7.4. [Ingest CPU](../decisions/ingest-cpu.md) explains the difference.

## Against `5fcdedb`

`baseline` and `5fcdedb` ran alternately, `baseline` first, for 120 s each: 48 million lean records at 400,000 a second, or 18 million rich ones at 150,000. The method is otherwise that of [Performance](earlier-figures.md#against-the-baseline). Every run passed the verification.

| Workload | Commit | Run | Records/CPU-s | Ack p50, ms | Ack p99, ms | Ack p99.9, ms | Bytes a record or point, both copies | Queryable p50, s | Queryable, slowest of 60, s | Erasure p50, s | Erasure, slowest of about 30, s | Peak resident size of a node, MiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Lean, round-robin | `baseline` | 1 | 134,831 | 13.2 | 72 | 139 | 68.7 | 1.6 | 2.6 | 1.9 | 7.4 | 985 |
| Lean, round-robin | `5fcdedb` | 1 | 191,668 | 18.4 | 51 | 114 | 68.9 | 1.4 | 2.3 | 1.4 | 3.9 | 879 |
| Lean, round-robin | `baseline` | 2 | 131,139 | 14.8 | 85 | 153 | 68.8 | 1.6 | 2.6 | 2.3 | 8.6 | 851 |
| Lean, round-robin | `5fcdedb` | 2 | 185,691 | 19.2 | 50 | 81 | 68.8 | 1.4 | 2.3 | 1.9 | 3.9 | 777 |
| Lean, round-robin | `baseline` | 3 | 139,894 | 12.7 | 78 | 139 | 68.7 | 1.6 | 2.6 | 1.5 | 7.8 | 829 |
| Lean, round-robin | `5fcdedb` | 3 | 187,884 | 19.2 | 876 | 2,406 | 68.7 | 1.4 | 4.9 | 1.8 | 7.0 | 838 |
| Lean, direct | `baseline` | 1 | 146,405 | 11.7 | 57 | 126 | 68.7 | 1.5 | 2.6 | 1.9 | 7.2 | 771 |
| Lean, direct | `5fcdedb` | 1 | 212,766 | 18.1 | 45 | 94 | 68.8 | 1.2 | 2.4 | 1.6 | 3.7 | 787 |
| Lean, direct | `baseline` | 2 | 140,135 | 12.9 | 63 | 103 | 68.7 | 1.3 | 2.6 | 2.2 | 8.8 | 774 |
| Lean, direct | `5fcdedb` | 2 | 211,645 | 18.4 | 77 | 614 | 68.9 | 1.4 | 3.3 | 1.4 | 4.1 | 850 |
| Lean, direct | `baseline` | 3 | 153,053 | 11.5 | 63 | 128 | 68.7 | 1.5 | 2.5 | 2.0 | 7.0 | 776 |
| Lean, direct | `5fcdedb` | 3 | 209,508 | 18.8 | 284 | 1,302 | 68.7 | 1.2 | 3.6 | 1.4 | 5.6 | 834 |
| Rich, round-robin | `baseline` | 1 | 54,444 | 12.9 | 112 | 228 | 187.7 | 1.5 | 2.4 | 2.0 | 8.9 | 890 |
| Rich, round-robin | `5fcdedb` | 1 | 80,472 | 18.4 | 51 | 215 | 187.0 | 1.4 | 2.3 | 1.4 | 9.8 | 708 |
| Rich, round-robin | `baseline` | 2 | 53,389 | 14.8 | 110 | 211 | 187.4 | 1.3 | 2.6 | 2.3 | 10.0 | 927 |
| Rich, round-robin | `5fcdedb` | 2 | 78,898 | 19.2 | 90 | 614 | 187.2 | 1.4 | 2.5 | 1.6 | 9.1 | 730 |
| Rich, round-robin | `baseline` | 3 | 56,311 | 12.7 | 105 | 173 | 187.6 | 1.6 | 2.5 | 1.9 | 7.7 | 917 |
| Rich, round-robin | `5fcdedb` | 3 | 82,073 | 19.2 | 567 | 1,203 | 187.2 | 1.4 | 3.3 | 1.9 | 8.6 | 735 |

A lean record sent round-robin costs 5.3 µs instead of 7.4, and the ranges do not overlap.

The tail was unexplained. The loads of `baseline` ended after 120.0 to 120.1 s, as did the first of `5fcdedb`. Its second ended after 120.3 to 120.6 s, and its third after 121.0 to 122.5 s, with 64 failed attempts in the lean round-robin cluster. Three independent clusters that are late together suggest their shared disk, but disk latency was not recorded, and the final code may itself cause the contention. The host did not withhold CPU: the vCPUs waited 1.2 and 1.6 s in total in those two runs, against 28 s in the second run of `baseline`. [Later experiments](ack-tail.md#the-run-with-876-ms) point to the disk.

## Against `aba2d96`

The same for 70 s, after [the second round](../decisions/ingest-cpu.md#second-round). A probe timed an fsync every 50 ms: only one took over 40 ms, 79 ms at the start of the first run. Only that run had failed attempts, 124 to 3,223 a cluster.

| Workload | Commit | Run | Records/CPU-s | Ack p50, ms | Ack p99, ms | Ack p99.9, ms | Queryable, slowest, s | Erasure, slowest, s | Bytes a record or point, both copies | Peak resident size of a node, MiB |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Lean, round-robin | `baseline` | 1 | 124,713 | 15 | 3,575 | 5,006 | 7.5 | 12.8 | 69.0 | 1,701 |
| Lean, round-robin | `aba2d96` | 1 | 235,827 | 18 | 35 | 46 | 2.4 | 2.6 | 70.2 | 759 |
| Lean, round-robin | `baseline` | 2 | 122,428 | 15 | 90 | 156 | 3.0 | 10.4 | 68.9 | 866 |
| Lean, round-robin | `aba2d96` | 2 | 222,362 | 18 | 36 | 56 | 2.6 | 2.6 | 70.1 | 667 |
| Lean, round-robin | `baseline` | 3 | 130,008 | 13 | 74 | 126 | 2.7 | 10.5 | 68.9 | 899 |
| Lean, round-robin | `aba2d96` | 3 | 236,712 | 18 | 35 | 46 | 2.4 | 2.9 | 70.1 | 655 |
| Lean, direct | `baseline` | 1 | 132,367 | 13 | 2,876 | 4,189 | 8.4 | 13.2 | 68.8 | 1,639 |
| Lean, direct | `aba2d96` | 1 | 261,283 | 17 | 34 | 47 | 2.7 | 2.8 | 70.1 | 725 |
| Lean, direct | `baseline` | 2 | 136,504 | 13 | 64 | 107 | 2.4 | 8.6 | 68.8 | 880 |
| Lean, direct | `aba2d96` | 2 | 246,713 | 17 | 35 | 43 | 2.5 | 2.9 | 70.1 | 643 |
| Lean, direct | `baseline` | 3 | 144,680 | 12 | 74 | 128 | 2.7 | 6.7 | 68.9 | 784 |
| Lean, direct | `aba2d96` | 3 | 261,235 | 17 | 33 | 46 | 2.6 | 2.4 | 70.1 | 709 |
| Rich, round-robin | `baseline` | 1 | 50,239 | 15 | 6,606 | 10,012 | 10.4 | 14.6 | 188.6 | 2,404 |
| Rich, round-robin | `aba2d96` | 1 | 99,373 | 17 | 34 | 43 | 2.6 | 2.4 | 189.5 | 500 |
| Rich, round-robin | `baseline` | 2 | 51,280 | 14 | 114 | 191 | 2.6 | 7.0 | 187.5 | 790 |
| Rich, round-robin | `aba2d96` | 2 | 96,120 | 18 | 36 | 55 | 2.5 | 2.8 | 189.8 | 485 |
| Rich, round-robin | `baseline` | 3 | 54,095 | 13 | 110 | 195 | 2.5 | 8.2 | 187.8 | 688 |
| Rich, round-robin | `aba2d96` | 3 | 101,860 | 17 | 35 | 44 | 2.6 | 2.7 | 190.3 | 502 |
