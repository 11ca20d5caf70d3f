# What the fixes of retries, vetoes and limits cost the main job

d6bdf1d5 adds to 3938967a the kept batches of logs, the filtered retries, the budgets of requests in progress, the compaction of the ledger and the split of a gateway's requests. They ran alternately, three times each and without a warm-up, on a dedicated 32-vCPU AMD EPYC guest:

```sh
scripts/compare-ingest bin/tombline --load bin/tombline-load --dir /dev/shm --duration 40s --repeats 1 --traffic TRAFFIC -- --rate RATE
```

Each cluster had three nodes on four cores, with erased senders. The three kinds of traffic ran at once on separate cores. All counts were exact.

| Traffic, records/s | Build | 1,000 records a CPU-second | Ack p99, ms | Erasure p99, s | Peak memory, MiB |
|---|---|---|---|---|---|
| Lean, 250,000 | 3938967a | 122; 154; 141 | 56; 52; 53 | 22; 15; 16 | 744; 755; 686 |
| | d6bdf1d5 | 143; 154; 142 | 53; 52; 53 | 17; 19; 24 | 724; 640; 597 |
| Rich, 100,000 | 3938967a | 54; 67; 62 | 56; 53; 54 | 17; 15; 17 | 775; 794; 683 |
| | d6bdf1d5 | 62; 67; 63 | 54; 53; 54 | 15; 17; 16 | 730; 682; 664 |
| Phones, 100,000 | 3938967a | 42; 49; 45 | 119; 123; 116 | 17; 15; 16 | 504; 573; 509 |
| | d6bdf1d5 | 45; 48; 45 | 114; 119; 116 | 17; 18; 16 | 511; 587; 485 |

No difference exceeds the range of either build. Both miss the 100 ms for phones at this rate, which the manual's run at their peak does not; the cause was not looked for.

This measures the fixes together, on a healthy new cluster. It shows neither a storage outage, in which [the kept batches cost CPU time](../bugs/lost-storage-ignores-log-files.md), nor the scan of an upgrade.
