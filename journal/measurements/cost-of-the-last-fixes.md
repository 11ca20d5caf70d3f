# What the last fixes of recoveries, clocks and trace IDs cost the main job

0e8c62f2 adds to 7891174c the return of spills, the jumps of the uptime, the arrival clock, the compaction of the tombstone journal, more forms of a trace ID, and Pebble logs without preallocation. They ran as in [the previous comparison](cost-of-the-retry-and-limit-fixes.md): alternately, three times each. A fourth cluster had its data on the disk of the guest, because tmpfs hides the preallocation. All counts were exact.

| Traffic, records/s | Build | 1,000 records a CPU-second | Ack p99, ms | Erasure p99, s | Peak memory, MiB |
|---|---|---|---|---|---|
| Lean, 250,000 | 7891174c | 114; 141; 133 | 59; 53; 53 | 23; 18; 19 | 731; 682; 584 |
| | 0e8c62f2 | 125; 137; 144 | 56; 53; 53 | 16; 16; 14 | 676; 707; 745 |
| Rich, 100,000 | 7891174c | 50; 62; 58 | 62; 54; 55 | 17; 15; 17 | 696; 737; 628 |
| | 0e8c62f2 | 58; 63; 63 | 58; 55; 54 | 16; 15; 16 | 698; 806; 731 |
| Phones, 100,000 | 7891174c | 39; 46; 42 | 126; 119; 121 | 16; 16; 16 | 597; 553; 587 |
| | 0e8c62f2 | 42; 45; 47 | 116; 139; 123 | 18; 16; 16 | 625; 539; 553 |
| Lean on a disk, 100,000 | 7891174c | 84; 106; 96 | 57; 52; 53 | 20; 15; 17 | 415; 409; 410 |
| | 0e8c62f2 | 91; 104; 103 | 57; 53; 53 | 17; 16; 16 | 408; 449; 462 |

The ranges of CPU time and acknowledgements overlap. The first run of each build shared its host with other load. These runs have no fault, so they do not time the recoveries.
