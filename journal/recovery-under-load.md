# Recovery from four faults at 70% of the peak rate

## Method

Commit c677de3, default settings, one run for each fault. 3 controllers, a query node, 12 collectors and 6 storage nodes ran as processes in three zones, pinned to 8 cores with `taskset`. CPU cgroups gave a collector 10% of a core and a storage node 25%. Each node had its own peer address and `/proc/stat`. Up to three such clusters shared those cores with other programs, so the times are rough.

A closed loop of 20 s measured the peak, which ends before the first round. `tombline-load services` then offered 70% of it over gRPC with gzip, with 2,048 batches in flight, an erasure every 4 s and a lookup a second. The fault began after 45 s. The load continued for 150 s after its end, or 240 s after the stall. Metrics were read about every 16 s.

| Fault | How |
|---|---|
| Zone cut | A packet filter cut one zone off from the others and the senders for 60 s. |
| Controller leader | Killed, and attested as destroyed after 60 s |
| Full disk | The disks of a collector and a storage node were filled every second for 60 s. |
| Stall | All storage nodes were paused. After 160 s all collectors were killed and restarted. Storage then resumed over 18 s. |

## Results

| | Zone cut | Controller leader | Full disk | Stall |
|---|--:|--:|--:|--:|
| Offered records/s | 51,018 | 42,577 | 53,981 | 48,470 |
| Records, all counts exact | 13,070,535 | 10,853,971 | 13,814,576 | 22,575,775 |
| Violations | 0 | 0 | 0 | 0 |
| Stored over offered rate, first sample after the fault | 136% | 103% | 100% | 145% |
| Slowest acknowledgement, s | 22 | 3 | 18 | 30 |
| Failed read attempts | 0 of 255 | 0 of 255 | 0 of 255 | 2,073 of 2,538 |
| Failed rounds | 1 | 3 | 0 | all during it, 2 after it |
| Erasures, all completed | 64 | 64 | 63 | 116 |
| Slowest erasure, s | 77 | 65 | 73 | 240 |

After the stall, the last read failed 95 s after storage had resumed. The spill had drained after 67 s, and the rounds had caught up after about 165 s. No node exceeded 501 MiB.

About 155 s after the zone cut and the full disk, both clusters refused some attempts. The load average of the machine was near 300 then, as it was during the last failed reads of the stall.

**A mistake.** The first run with a lost leader attested nothing. Ingest and rounds continued, and erasures stayed blocked by `reader on n2 is unreachable`, as documented for a node that is down.

## A larger stall

36 collectors at 8% and 18 storage nodes at 15% of a core took 153,419 records/s through a stall of 260 s, with an experimental sizing of rounds in merged segments. **This run failed and its counts are not verified:** an erasure passed the generator's timeout of 5 minutes, which ended the load. Without load, erasures completed within 87 s of the resume and rounds caught up within 4 minutes. See [the replacements](replacements-after-a-storage-stall.md).

## Floods

Three one-core nodes with all roles, flooded with 2,048 batches in flight, peaked at 643 MiB. 10 of 19 bodies of 15 MB were acknowledged meanwhile, so neither the memory peak nor the starvation of large bodies reproduced.

Not tried: disks too small for the retention, a rule change under load, and hundreds of nodes.
