# Keeping rounds ahead of ingest on separate machines

All runs have 45 collectors and 26 storage nodes of one core each, three zones, and stock gRPC senders with gzip. Each figure is one run.

## Problem

At 1.5M records/s (e505108), rounds regrouped 1.4M of 1.65M rows a second while the storage processes used 22% of their cores. No test on one machine had shown that: there, all nodes are equally fast and a round is short.

## Four causes, in the order in which they appeared

| Cause | Evidence | Change |
|---|---|---|
| The size of a round halved after each slow one | The first three took 76 s together, on memory that the host had not backed yet. The size stayed at an eighth, because it grew only after a round under 7.5 s. | It follows the duration in proportion, toward 12 s. |
| Each round waited for its own flush | About 4 s of each cycle of 10 s, by estimate: a cut, a paced build and the pull. | A round uses the oldest flush that started after its rows were logged. A flush waits for the next cut, because forced cuts align the builds of all partitions. |
| The lookahead was the whole backlog | With a backlog of minutes, the join streams were 19.7 GB beside 25.8 GB of slices. A backlog so made rounds slower, and grew. | It ends at that flush, or 30 s after the rows if that is later: 8.1 GB beside 23.9 GB. |
| Each phase lasts as long as its slowest node | One machine was at 100% and the others at 24 to 53%. It had a disk of twice the size, so twice the copies, merges and scans, and a busy host. | The driver measures the time that each node takes for a row, and picks sources and builders among the holders by that. A window has three row shards a node, so that one less is a small step for the others. |

The first two were measured only together: 52 MB/s of runs against 54 before, so nothing, where 66 were needed. I had expected them to suffice. That run had a flaw of its own: its large disks were shared with the system, reported 258 GB, and by my calculation got seven times the share of the others.

The last two were also measured together, with 1.6M records/s:

| | Before (8167a16) | After (a5d803f) |
|---|--:|--:|
| Regrouped 6 minutes after the start | 15.0 GB | 18.0 GB, beside scans that took 46% of the storage CPU |
| The same after 16 minutes | 29 GB, at 1.4M records/s from minute 7 on and with the load ended | 60 GB, which is all but the last minute or so |
| Machines busy: mean, and all but the extremes | 42%, 30 to 53% | 82%, 75 to 95% |

The scans were Loki and Prometheus reads of the history checker, two a second, which use no index.

## Not built

- **Rounds that overlap.** They would hide the barriers, but double the memory and the time for which an erasure waits.
- **Moving the join of a slow node.** It has one link shard, so another node would do twice its work, and would need the filters of 12 hours.
- **Moving merges off a slow node.** They yield to a round instead.
