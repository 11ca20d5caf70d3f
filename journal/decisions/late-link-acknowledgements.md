# Erased senders still doubled the acknowledgement time

## Problem

With provisional entries, a batch with a late link waits for one commit of the controllers. On the default traffic, 0.25% of the records name an erased rider in a root span, 1% are dropped, and most batches have a late link. The p99 was 71, 68 and 68 ms, against 33, 35 and 34 without erased senders. They also cost 26% of the records a CPU-second.

All runs: three nodes on four cores of a 32-core EPYC guest, 250,000 records/s for 25 s, five clusters side by side (`scripts/compare-ingest --duration 25s -- --rate 250000`). Counts were exact in each.

## Cause

I expected CPU contention. It was the control log, which inherited the `commit_delay` of the partitions. Once three commands had been in flight together, each lone command waited up to 25 ms for others. Entries are committed one group at a time, so a batch waited for two such commits.

The control log now waits at most 1 ms, and entries have an interval of their own.

| Interval | p99, ms | Thousand records a CPU-second |
|---|---|---|
| 10 ms, chosen | 47, 50, 47 | 124, 116, 118 |
| 5 ms, beside it | 44, 47, 44 | 121, 114, 114 |
| None, in the runs between, on a busier host | 80, 92, 45 | 104, 96, 106 |

## Result

Three runs, alternately with 0.3.0.

| p99, ms | 0.3.0 | Now |
|---|---|---|
| Without erased senders | 42, 58, 37 | 35, 36, 35 |
| Default, 1% dropped | 374, 447, 374 | 47, 50, 47 |
| `--erased-fraction 0.014`, 5.2 to 5.7% dropped | 447, 733, 430 | 51, 57, 51 |
| One core a node, 150,000 records/s | 2,876, 2,992, 2,819 | 46, 50, 48 |

The default is 1.34 to 1.39 times the p99 without. An earlier series, in which the guest's CPUs waited 56 to 171 s a run for the host, had 81, 95 and 107 against 55, 65 and 74, and missed 100 ms in two of three runs of each of the last two rows.

Erased senders still cost 19 to 23% of the records a CPU-second: 124, 116 and 118 thousand against 158, 149 and 146. 0.3.0 had 82, 81 and 87. A profile on a busy host explains about 15 points: the control log and its calls 6, scrubs 4, entries that are encoded again because they have a drop 3, drop totals 1, and searches 1.

## Other changes and attempts

| Change | Result |
|---|---|
| The response to a marker has the ledger head, so a collector fetches link tombstones before its next heartbeat, and its build masks their records | +1, +3 and +1% records a CPU-second by itself, with sweeps 15 s apart. Kept: it is one field. |
| A witness of the epoch counts for 2 s, in place of three calls for each batch | Those calls were about 1% of the profile. Not timed by itself. |
| The leader commits a marker once for all batches of its trace (64e602d3) | 119, 122 and 119 thousand against 122, 118 and 117: nothing. Only the root and a few of its logs name the rider, so a trace has few markers. Not kept. |
| Search only when a read waits | Not built. Searches are 1% of the CPU, and a later tombstone means more stored records to scrub. |
| Commit the entry while the partition commits | Not built. The search could then miss the ninth value in the marker's own batch, and a read barrier could pass before the marker is in the log. |
