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

The first estimate was 2.5 µs a record; the baseline takes 7.4. [Ingest CPU](ingest-cpu.md) explains the difference.

## Against `5fcdedb`

`baseline` and `5fcdedb` ran alternately, `baseline` first, for 120 s each: 48 million lean records at 400,000 a second, or 18 million rich ones at 150,000. The method and the medians are in [Performance](../docs/performance.md#against-the-baseline). Every run passed the verification.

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
