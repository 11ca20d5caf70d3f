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
