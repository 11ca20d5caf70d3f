# What the fixes since 7554404 cost together

7554404 and 2bea0de ran alternately, three times each, on an idle 32-vCPU AMD EPYC guest. Both got the generator of 7554404. Nothing was tuned.

```sh
taskset -c 8-15 tombline-load bench --tombline PROGRAM --cpus 0-3 --cpus 4-7 --only ingest,latency --repeats 1
```

| Measure | 7554404 | 2bea0de |
|---|---|---|
| Records a CPU-second | 177k, 187k, 194k | 199k, 195k, 181k |
| Load of the latency run, 70% of its own peak, records/s | 452k, 536k, 519k | 536k, 520k, 499k |
| Acknowledgement p99, ms | 38.4, 55.9, 52.7 | 50.6, 62.9, 52.7 |
| Acknowledgement p99.9, ms | 49.6, 114, 97.3 | 110, 147, 145 |
| Erasure completed p99, s | 14.8, 15.4, 15.1 | 17.0, 15.8, 14.0 |

The ranges overlap. The median p99.9 rose by half; its cause was not sought. Later commits are not measured.
