# The partition log

Every batch goes through a three-replica Raft log, and an erasure completes only when the log files that precede it are gone. So the log has to be cheap for each entry and cheap to delete every two seconds.

All figures are from a 32-vCPU AMD EPYC guest that other builds and tests were saturating (load average 20 to 32). CPU times and latencies are inflated and noisy; the counts of fsyncs and messages are the reliable part. `BenchmarkReplication` runs three replicas in one process on loopback TLS and the real disk, proposes at Poisson times and compacts every 2 s. Its figures are sums over the three replicas.

## Group commit

Raft batches by itself while an fsync is in progress. With a fast disk that is not enough: at 1,000 entries a second each entry still cost 1.6 fsyncs and 2.6 messages. `MaxCommitDelay` sets a minimum interval between batches. One run of 3 s for each row:

| Load | Delay | CPU µs/entry | Fsyncs/entry | Messages/entry | p50 ms | p99 ms |
|---|---|---|---|---|---|---|
| 20 KiB × 1,000/s | none | 2,034 | 1.63 | 2.64 | 2.7 | 23 |
| | 2 ms | 1,710 | 1.20 | 1.64 | 3.8 | 35 |
| | 10 ms | 819 | 0.28 | 0.39 | 10.9 | 37 |
| | 25 ms | 620 | 0.14 | 0.19 | 17.9 | 34 |
| 1 KiB × 20,000/s | none | 179 | 0.110 | 0.853 | 2.8 | 87 |
| | 2 ms | 86 | 0.063 | 0.085 | 3.5 | 32 |
| | 10 ms | 53 | 0.015 | 0.020 | 10.2 | 25 |
| | 25 ms | 43 | 0.006 | 0.009 | 20.2 | 36 |
| 20 KiB × 50/s | none | 3,736 | 2.82 | 3.88 | 3.2 | 14 |
| | 10 ms | 5,448 | 2.76 | 3.79 | 4.8 | 16 |
| | 25 ms | 4,489 | 2.19 | 3.04 | 5.8 | 29 |
| 500 KiB × 200/s | none | 13,726 | 1.72 | 2.81 | 15.4 | 164 |
| | 10 ms | 8,794 | 1.79 | 2.53 | 10.9 | 114 |
| | 25 ms | 7,734 | 1.51 | 2.15 | 10.9 | 73 |

The first default was 10 ms ([it is now 25](ingest-cpu.md)): it has most of the gain, and a longer delay limits clients that wait for each answer. The first guess, "a few milliseconds", was too short: 2 ms removes only a quarter of the fsyncs at 1,000 entries a second. At 100 MB/s the p99 was over 100 ms in two of these three rows; the shared disk wrote about 130 MB/s in `BenchmarkAppend`, and all three replicas used it.

A fixed delay would make a lone client wait 10 ms for every request. So the leader tracks the most proposals that were outstanding at once in the last second. A batch that reaches that count is appended at once, because nobody else is expected, and so is one of 512 KiB. Below three outstanding proposals nothing waits: a lone client overlaps with the partition's own cut entries, which would otherwise look like concurrency.

## Commit-only messages

Raft sends an empty append after each commit, and the follower answers it. Dropping these is unsafe, because Raft also uses an empty append to find lost messages. The leader instead holds the newest one for one to two ticks, and discards it if entries follow. Three alternating runs of 20 KiB × 1,000/s:

| | Messages/entry | CPU µs/entry |
|---|---|---|
| Sent at once | 0.75, 0.72, 0.76 | 906, 771, 788 |
| Held | 0.40, 0.39, 0.40 | 790, 856, 763 |

Messages halve. The CPU gain is within the noise here; it is kept for machines where a message costs 0.2 ms. The price is that an idle follower applies up to 200 ms late.

## Files

| Option | Result |
|---|---|
| One shared log for all groups of a node | [Built as an experiment](ingest-cpu.md); it gained at most 3%, and one lagging partition would keep every partition's erased records on disk. |
| Recycled, overwritten files | Not built. They keep old bytes. |
| `fallocate` of each new file | No gain. A batch of 200 KiB took 1.53, 1.71 and 1.66 ms with it, and 1.98, 1.50 and 1.47 ms without. |
| A separate snapshot file | Not built. It needs an fsync and a rename of its own. |
| Snapshot as a frame in the log, next file created during compaction | Chosen. A cut and its compaction cost two fsyncs, and one more if a batch continues after the cut. |

The hard state is the trailer of each batch, which makes entries and commit index atomic. Otherwise a replica could restart with two configuration changes in its log and know neither to be committed.

Each trailer also records how much of the file was synced before it. Damage below that length is corruption, not a torn tail. A test flips every byte of a log and finds corruption everywhere but in the last batch.

## Elections

The Raft loop does no I/O, so heartbeats continue through an fsync of 5 s without an election. That creates a new failure: a leader with a full or stalled disk keeps its followers but cannot apply. It now hands over after 2 s if the followers have committed without it.

With a 100 ms tick and a timeout of 10 to 19 ticks, a split vote could cost two timeouts, close to 4 s. A candidate's clock therefore runs twice as fast for the first 3 s. In virtual time on the simulated network, from the leader's power loss to the next acknowledged write, over 1,500 failovers:

| | Median | Maximum |
|---|---|---|
| Candidates at double speed | 1.26 s | 1.88 s |
| Normal speed | 1.26 s | 2.13 s |

Neither run came near 4 s: with a fast disk and a random tick phase on each node, split votes are rare. The faster clock is kept for slow disks, where they should be more frequent; that case was not measured.

Three idle replicas used 1.3% of a core together with `GOMAXPROCS=1`, and 7.3% with 4 on the saturated machine.

## Snapshots and membership

Raft refuses a snapshot that does not list its receiver, so a learner added after the last compaction of an idle group could never join. Forcing a compaction would need the state machine's help, and a partition can compact only at a cut. The sender instead adds the receiver as a learner to the copy that it sends. A learner counts in no quorum, and the entries that follow give it its real role.

## What is left

In a profile of 20 KiB × 1,000/s, `fdatasync` took 16% of the CPU time, `pwrite` 9%, the transport 30%, the scheduler 12% and the Raft loop 16%. An entry is still copied once by the Raft library, once for each follower's message and once into each replica's write buffer; `memmove` was 11% in all.

## The control group

`BenchmarkBulkCommands` stored 10 million keys in 1,000 commands at 9.2 ms a command on one replica. The log peaked at 17 MiB and the process at 116 MB. A full state transfer took 5.1 s, which did not justify an incremental one.

The first compaction rule kept up to 96 MiB for a lagging follower and compacted every 4 MiB. As compaction inside a file copies the rest, that would have written each byte 24 times. A compaction must now drop at least as much as it keeps.

## Checking

`TestRandomFaults` in `multiraft` mixes power losses with torn writes, partitions, pauses, slow and full disks, leadership transfers, membership changes and compactions. It checks one history across replicas, proposal order and linearizable reads. It passed 150 seeds (`-seeds 150`). With the fsync of appends removed, it failed in 3 of 4 seeds.
