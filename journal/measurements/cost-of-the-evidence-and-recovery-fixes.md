# What the fixes after 0.4.0 cost the main job

7b40bb07 has the fixes of trace verdicts, matcher version 5, the recoveries, broken links and the budgets. It ran alternately with f78baa34, three times each and without a warm-up, on a dedicated 32-vCPU AMD EPYC guest:

```sh
scripts/compare-ingest bin/tombline --load RELEASE_0.4.0/tombline-load --dir /dev/shm --duration 45s --traffic TRAFFIC -- --rate 250000
```

Each cluster had three nodes on four cores, with erased senders. The two kinds of traffic ran at once on separate cores. All counts were exact.

| Traffic | Build | Records a CPU-second | Ack p99, ms | Erasure p99, s | Peak memory, MiB |
|---|---|---|---|---|---|
| Lean | f78baa34 | 118,919; 140,942; 141,689 | 54; 52; 52 | 20; 20; 21 | 626; 625; 745 |
| | 7b40bb07 | 146,331; 145,317; 125,943 | 52; 52; 56 | 22; 20; 22 | 765; 710; 779 |
| Mostly logs | f78baa34 | 116,728; 137,411; 143,683 | 53; 52; 52 | 19; 34; 25 | 579; 641; 771 |
| | 7b40bb07 | 138,990; 136,012; 119,801 | 52; 52; 55 | 19; 20; 23 | 738; 636; 692 |

The medians of CPU time are 1.03 and 0.99 times as many records, within the range of either build. The third run of 7b40bb07 waited 35 s for its host. Peak memory under lean traffic is higher in each pair, by 5 to 22%, while steady memory is equal; its cause is not known.

This measures the fixes together, on a new cluster. It does not show the scan of the upgrade, the month after it in which an erasure takes a link tombstone for each older trace, or traffic with many mentions. The entries of those bugs have what was measured of them.
