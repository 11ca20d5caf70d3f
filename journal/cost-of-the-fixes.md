# What the fixes since 7554404 cost together

7554404 and 3201f53 ran alternately, three times each, on an idle 32-vCPU AMD EPYC guest. Both got the generator of 7554404. Nothing was tuned.

```sh
taskset -c 8-15 tombline-load bench --tombline PROGRAM --cpus 0-3 --cpus 4-7 --only ingest,latency --repeats 1
```

| Measure | 7554404 | 3201f53 |
|---|---|---|
| Records a CPU-second | 175k, 186k, 187k | 187k, 167k, 183k |
| Load of the latency run, 70% of its own peak, records/s | 407k, 493k, 523k | 498k, 476k, 514k |
| Acknowledgement p99, ms | 36.1, 48.7, 664 | 278, 578, 48.7 |
| Acknowledgement p99.9, ms | 46.8, 83, 5,110 | 534, 5,110, 195 |
| Erasure completed p99, s | 15.1, 13.0, 16.3 | 18.8, 21.5, 18.0 |
| Time for which the vCPUs waited for the host, s | 1.4, 1.0, 59.4 | 8.2, 5.2, 0.4 |

Erasures took longer in every run; the cause was not sought. The three slow acknowledgements are those of the runs that waited longest for the host, so these runs neither show a cost there nor rule one out. Later commits are not measured.
