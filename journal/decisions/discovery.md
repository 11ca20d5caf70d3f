# Discovering the traces of an erased subject

## Problem

[Whole traces](whole-traces.md) gives an erasure a second step. It must take under a second on an idle cluster, handle 9 million traces of one rider in bounded memory, and never let an erasure complete early, whatever happens to the controllers.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Reaching every record before the erasure | Wait for the partition's own erasure entry, which is a cut. | The flush of exports forces a cut, so each pass would make segments smaller. |
| What the first read returns | Trace digests only, 2 million at a time (32 MiB). The second read takes 32,768 adjacent ones and yields everything else. | Whole rows are four times the memory, and would need removing duplicates across chunks. |
| Failover | A loop of its own over the copies, which shares their order with queries. | The fan-out of queries reads each row once, hedges and merges results. A pass may read a row twice, and streams. |
| Resuming | Nothing is stored. Rows are masked by the committed link tombstones, so a repeated pass finds the remainder. | A stored position is void when a round moves the rows. |
| Pacing | A pause of twice the last pass, at most 10 s. Under load a pass waits for a cut, so load needs no measuring. | A fixed interval makes an idle cluster slow. |
| Completion | Each command of link entries records the last erasure that does not need it. The first unacknowledged one caps the completed sequence. | Waiting for the ledger head as of the discovery's end makes the first erasure of a burst wait for the last. |
| Link tombstones in the ledger | Under a key of their own, beside an empty delta. | Inside the delta, expiry would change its bytes, and a restore would take that for a fork. |
| Link tombstones of lost controllers or a backup | Queued, and appended again for all rounds. Nothing completes meanwhile. | Repeating the discovery misses them: a copy that has applied one has removed the link row. |

A partition that is added or recovered after a pass can start below the erasure, and take records that name the subject. The discovered sequence therefore holds only for a hash of the partition logs, and the discovery of open erasures is repeated when that changes.

## Wrong guesses

- **Sorted chunks are free.** They keep index reads adjacent, but the hash table of link tombstones used the high bits of the same hash, so each chunk filled one run of slots. Multiplying the hash first cut the discovery of the burst below from 31 s to 4.1 s, and its completion from 45 s to 22 s.
- **`linked_since` is the time of the rule change.** A partition that lags derives links under the older rules for longer. It is now the end of the first pass after the change.

## Measurements

One run each, on `tombline dev` with three nodes of three cores on a shared machine.

| Case | Result |
|---|---|
| One erasure on an idle cluster | completed in 0.5 s |
| 100,000 records and 2 erasures a second, rounds every 5 s | p50 5.0 s, p99 9.4 s; 21 passes for 120 erasures |
| 10 million erasures of absent people | filed and completed in 93 s, with 303 passes of 37 s in all, which run beside the filing |
| 17,650 erasures at once, which remove 6.6 of 8.8 million spans | 847,000 link tombstones in 4.1 s; completed in 22 s |
| The same, with the controller leader killed after a sixth of the tombstones | the same spans remain; completed in 30 s |
| `BenchmarkHotRider`, four cores, in memory, without commits | 500,000 link tombstones a second |

The second read probes the link shard of every window, because a shared marker of any age protects records. With 720 windows that is by estimate 830,000 probes of small indexes for the mean rider. The [locator](locator.md) reduces that to an estimated 70,000 block reads. Neither is measured.
