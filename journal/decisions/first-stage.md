# A smaller first stage

## Problem

Between the log and its round, a row is built into a cut segment, written to the spill, pulled by two storage replicas, scrubbed in each copy and decoded again. Removing that stage was estimated to save 1,800 of 7,900 ns a lean record, the largest item of a plan for 1.5 times the records a CPU-second. The condition for building it was a gain of 1.2 times in a prototype.

**No design reached 1.1, so the cut segment and the storage replicas stay.**

## The prototypes

`8766ec63` has them behind environment variables, with the script `compare-first-stages`. `06e655e1` is the same on top of [the longer sweep interval](sweep-interval.md). None handles a failure, so each figure is a best case.

| Design | What it does | What it omits |
|---|---|---|
| Memory | The leader keeps each builder until its round, and the source splits from it. The two logs are the durable copies, and are truncated at the frontier. Only link rows get a segment. | Reads of the last minute and their indexes, so its counts were not checked; its stored size was the same. A follower does not keep its batches in memory. |
| One copy | The spill stays until the frontier, and one other node copies it. That is the cost of cut segments without storage replicas. | The move of the split and the scans to the collectors |
| Colocated | One of the two storage replicas is on the node of the leader. | |
| Delayed build | The leader builds 1 s after the cut, so that the link tombstones of late links mask their rows for free. `6562b1a2` does so only while they arrive. | |

## Results

Three nodes on three cores of a quiet 32-vCPU AMD EPYC guest, all designs side by side, three times 75 s of 150,000 lean records a second on tmpfs, with 0.25 erasures a second. The unchanged code had 114k, 142k and 147k records a CPU-second. **These runs had no erased senders**, because `--verify=false` turns them off, which was noticed only afterwards.

| Design | Over the unchanged code | Peak RSS of a node, MB | Erasure p99, s |
|---|---|--:|--:|
| Unchanged | | 669 to 708 | 11 to 14 |
| Memory | 0.87, 0.99, 1.04 | 2,537 to 2,598 | 67 to 71 |
| Memory, with `regroup_interval` and `regroup_delay` of 15 s | 0.99, 1.04, 1.08 | 1,715 to 1,753 | 40 to 46 |
| One copy | 1.07. Two more runs, 0.92 and 0.90, probably include two idle minutes in which a fault of the prototype kept its spill. | 657 to 748 | 15 to 18 |
| Delayed build | 1.04, 1.02, 1.02 | 617 to 751 | 17 to 21 |
| That, colocated | 1.02, 1.00, 1.00 | 654 to 760 | 20 to 27 |
| That, with a `cut_interval` of 4 s and a sweep each 15 s | 0.99, 1.01, 1.02 | 768 to 817 | 32 to 34 |

The acknowledgement p99 was 31 to 36 ms for all. With erased senders, `06e655e1` ran once for each design, for 60 s on four cores of a host at a load of 60 to 110:

| Design | Lean: records a CPU-second; bytes between nodes; erasure p99 | Rich, 50,000 a second |
|---|---|---|
| Unchanged | 95.4k; 282; 29 s | 42.5k; 677; 21 s |
| One copy | 95.0k; 265; 26 s | 43.0k; 630; 22 s |
| Memory, 15 s | 100.8k; 220; 44 s | 44.3k; 507; 43 s |

## Why the estimate was wrong

| Share of the lean profile, % | Unchanged | Memory, 15 s |
|---|--:|--:|
| Build of the cut segment | 6.4 | 1.3 |
| Pulls and file removal | 2.6 | 0.4 |
| Scrubs | 3.2 | 0.6 |
| Peer network | 13.7 | 13.1 |
| Source: traces and split | 6.1 | 9.2 |
| Append path | 19.9 | 24.5 |
| Join, runs and merges | 14.3 | 19.4 |

The stage was 12% of the CPU time, not 23%, and half of its cost moved elsewhere. The probable reasons, which were not timed one by one:

- A builder has about 270 bytes a row and a segment 47. Reading cold rows is most of a build, and the split from memory pays that instead.
- The append path fills memory that left the cache half a minute ago, or that the kernel must first zero.
- Rounds of 15 s have twice the runs.

On loopback the peer network costs by the message: 22% fewer bytes saved a tenth of its time. The spill file itself takes under 1%, so a segment that is served from memory, or a file that the split reads without decoding, was not built; [the latter had lost before](encoding-once.md).

Scrubs for erased senders were 16% when this began, and looked like the best reason for rows in memory. Two other changes took them to 3%: link searches no longer wait for a build, and a busy node sweeps less often. The delayed build took that to 1.2%, but the build rose from 6.7 to 7.1%, the queryable p99 from 2.1 to 3.9 s and the erasure p99 from 19 to 23 s, in one run each. The generator sends a trace within a second, and real exporters within five, so it would gain less there.

## What else each would cost

These are calculated.

| | Unchanged | One copy | Memory |
|---|---|---|---|
| Failover | The new leader builds one range. Storage serves reads meanwhile. | The same, from the follower with the copy | It decodes up to 65 s of log at 1.4 µs a row: 4.6 s of a core at 50,000 rows a second. Every read waits. |
| Reads of the last minute | Indexed, on two storage nodes | Indexed, on cores that acknowledge batches | A second scan path, only on the leader |
| A storage stall | The segments exist already | The same | A minute of builds at once, beside ingest |
| A slow source | The other replica takes its place | The same, on a collector | None can |
| Bytes between 1,000 dedicated nodes, of about 380 a record | | 47 fewer | 94 fewer |

If the 18 of 32 µs that a one-core machine spends outside the process follow its network bytes, one copy saves about 9% there and memory 17%. That assumption has not been measured. One copy is the design to try if a fleet confirms it. Its price is the recovery: a storage replica also holds the outcomes, reveals a rolled-back log, and survives the loss of all collectors.

## Kept: only the changed drop totals

A poll carried the totals of all services of each erasure with a new drop, as JSON, so its size grew for as long as an erased rider kept sending. It now carries the totals that changed. The pull loop and the poll fell from 2.7% of the profile to 1.8%.

Truncating a busy log every 10 s, not at each erasure entry, took the writes of the idempotency table from 1.8% to 1.5%. It was not kept.

## Open: reads while storage lags

With both storage nodes paused 98% of the time, at 150,000 records a second on a host at a load of 70 to 180, the queryable p99 was 5.3 s at 52f0016 and 9.4 s now, in one run each without erased senders. With them it was 13 to 23 s in six runs. The target is 10 s. The cause was not shown. Late links move the ledger head four times a second, so each scan probably waits for the paused node to fetch tombstones first.

Scrubs took 37% of that node's CPU time. One planning slot while it lags gave 23 and 13 s against 18, and was not kept. Polls that only compare histories took 5%, and no longer carry outcomes.
