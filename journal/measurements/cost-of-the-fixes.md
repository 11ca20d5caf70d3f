# What the fixes since 7554404 cost together

7554404 and c7cbd92 ran alternately, three times each, on an idle 32-vCPU AMD EPYC guest. Both got the generator of 7554404. Nothing was tuned.

```sh
taskset -c 8-15 tombline-load bench --tombline PROGRAM --cpus 0-3 --cpus 4-7 --only ingest,latency --repeats 1
```

| Measure | 7554404 | c7cbd92 |
|---|---|---|
| Records a CPU-second | 156k, 193k, 204k | 190k, 189k, 197k |
| Load of the latency run, 70% of its own peak, records/s | 382k, 531k, 552k | 485k, 512k, 536k |
| Acknowledgement p99, ms | 37.6, 57, 50.6 | 176, 202, 339 |
| Acknowledgement p99.9, ms | 48.7, 136, 88.1 | 405, 556, 534 |
| Erasure completed p99, s | 19.5, 18.2, 14.4 | 21.2, 21, 17.8 |
| Time for which the vCPUs waited for the host, s | 4.4, 0.6, 0.3 | 0.3, 0.3, 0.3 |

The acknowledgement p99 is about four times as high, and **misses the target of 100 ms** in every run. The host does not explain it. The cause was not sought; one candidate is the wait of a batch that makes a [late link](../decisions/late-links.md).
