# Wake-ups at part load

## Problem

At 3,500 requests a second, a phone's request costs twice as much as at the peak. At 1,200 a second, peer connections, the scheduler and its monitor thread take 43% of the CPU time of three nodes; at 50,000 lean records a second they take 35%. Three idle nodes use 0.06 cores.

## Options

Requests a CPU-second for phones, and thousands of records a CPU-second for lean traffic. Each variant had three cores of a quiet 32-vCPU AMD EPYC guest, and all ran at the same time for 15 s, with erased senders and exact counts. The host was busy during the second run.

| Variant | Phones, 3,500 a second | Phones, peak | Lean, 120,000 a second |
|---|---|---|---|
| Release 0.3.0 | 2,721; 2,313; 2,661 | 5,565; 5,502; 6,207 | 74.6; 68.4; 82.9 |
| b9d9a5d8 without the next row | 2,781; 2,255; 2,652 | 5,367; 5,468; 5,922 | 85.4; 81.4; 96.3 |
| Groups from 4 batches in flight instead of 16, and [faster records](../decisions/matcher-on-instrumented-traffic.md). **Kept** | 3,354; 2,676; 3,208 | 5,559; 5,641; 6,138 | 82.7; 84.7; 95.0 |
| With raw system calls on sockets (afeb567a) | 3,465; 2,714; 3,248 | 5,520; 5,657; 6,098 | 86.0; 84.4; 96.0 |
| With small frames written by their sender too (aa8d4907) | 3,458; 2,674; 3,302 | 5,469; 5,603; 6,065 | 88.3; 83.4; 94.8 |

**Groups** gain 19 to 21% at part load. The p99 of an acknowledgement there rises from 33, 42 and 35 ms to 64, 59 and 51. By itself, on a busy machine, the threshold gained 15% with 4 and 17% with 2, and 4% and 9% at 1,200 requests a second. It is 4 so that a few sequential senders do not wait for each other. A fleet with many partitions still forms no groups.

**Raw system calls** do not wake the monitor thread, whose share fell from 3.8 to 2.5%. A first run on a busy machine showed 4%, and the quiet one 1 to 3% at part load and nothing at the peak. That does not pay for `unsafe` on every socket, and for a monitor that sleeps while goroutines need preemption.

**Wrong guess:** that the hand-over to a connection's writer was costly. Without it the scheduler's share did not move.

**The target of 10,000 requests a CPU-second is missed,** and the peak is that of 0.3.0. Its profile is flat: the client's socket 10%, peer connections 9%, inflating 6%, the handler 5%, HTTP 5%, the scheduler 4%, and segments, rounds and merges about 20%.

These ran once each, side by side on a busy machine:

| Change | Result |
|---|---|
| `GOGC=400` | -3.6%. Marking fell from 1.4 to 0.5%, and page faults rose from 1.8 to 3.1%. |
| `GOMAXPROCS` of 2 or 1 instead of 3 | +3.8% and +4.3%; the p99 rose from 39 to 45 and 65 ms |

## The decoder for gzip

Its assembly was to go if it gained under 5%. 6de1a8e7 uses `klauspost/compress`. The two ran side by side on a busy machine, once for each traffic. The shares in their profiles are steadier than the totals.

| Traffic | Share of inflating: own | Library | Added CPU time, by the shares | Records a CPU-second |
|---|--:|--:|--:|--:|
| Lean | 2.3% | 6.8% | 4.8% | -3.6% |
| Lean without an ingest ID | 4.4% | 11.9% | 8.6% | -3.8% |
| Rich | 2.9% | 7.1% | 4.6% | -22%, of which most is unexplained |
| Phones | 4.6% | 10.0% | 6.0% | -5.4% |
| Phones without an ingest ID | 8.6% | 17.1% | 10.3% | -8.7% |

It stays: it is at the threshold with an ingest ID, and above it for stock exporters, which send none.

Half of a phone's inflating builds the code tables. Counting the lengths in four lanes gained 6 to 17% of the step, under 1% of the whole, and keeping the header's bits in registers gained nothing in two runs of three. Neither was kept.

## Not built

Without an ingest ID, the receiving node inflates a body only to find its partition: 2% of all CPU time for lean records and 4% for phones, on three nodes. The slot could come from the CRC-32 and the size in the gzip trailer instead. But the idempotency records of 0.3.0 are in other slots, so retries across the upgrade would be stored twice.
