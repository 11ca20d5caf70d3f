# Segment sets, shards and bounded sweeps

## Problem

`store.Store` was one partition's chain together with its directory, watermark, five goroutines and four locks. A storage node on day 30 has about 10,000 [shards](regrouping.md). As stores they would be 50,000 goroutines and 20,000 consumers in each heartbeat. Each change also recomputed the status from all segments, and one sweep took every waiting tombstone and held the scrub slot to its end, at no more than 64 MiB/s.

## Design

A `Set` owns files, stamps and background work, and a `Chain` is only a sorted list in it. `Store` and `Shard` are the two ways to add to a chain.

- **Status without a scan.** Segments are grouped by (stamp, corrupt, retired). Sweeps keep the groups few, so the watermark and the choice of work cost one step a group. A sweep still touches each segment once in memory to raise its stamp.
- **No stored bounds for shards.** The layout has them. After a restart, every segment but the last is proven committed by its successor, and the last waits for the layout.
- **One way to copy.** A joining node, a lost file, a damaged page and a missed commit are all corrupt ranges, which the same job fills.
- **Reports are differences.** A node lists only the copies that differ from the layout, and repeats them. That needs no acknowledgement and survives a change of the controller leader.
- **Deletion asks the holders.** Comparing layout versions would need a stored version for each shard, and recovered controllers soon pass it. One call to each holder proves more.
- **Sweeps** take the oldest 128 tombstones, grow towards 20 s ([now 20 minutes](bursts.md)), and give up the scrub slot after each redo batch. Scrubs of one file may interleave, because a patch is planned on the current content.
- **The stamp is stored in the background** and `Acknowledge` waits for it only at link entries. Writing it in the heartbeat would let a slow disk silence the node.

## Measurements

`GOMAXPROCS=8 go test ./internal/store -run '^$' -bench LargeSet -benchtime 1x`, three runs on a shared EPYC guest at a load of 12 to 16. The set has 11,997 files of 6,400 rows and a cold guest page cache. Each rider has 800 rows in 43 files, as the mean rider has on one of 28 nodes. Every sweep probed every file; there was no locator yet.

| | Runs |
|---|---|
| Open | 0.37, 0.39, 0.41 s |
| Open and scrub 64 waiting erasures | 4.4, 4.0, 4.0 s |
| Burst of 1,116: the first 64 are scrubbed after | 8.0, 8.6, 8.0 s |
| The same, erasures a second | 30.9, 29.1, 30.2 |
| CPU for each patched file | 3.1, 3.3, 3.2 ms |

That projects to 11 to 12 minutes for 20,000 erasures without link tombstones. Real blocks have 10,000 times the rows and far larger dictionaries. The changes were not timed one by one, nor against the old sweep, which cannot hold shards.

## What went wrong

- The first sweeps were bounded by a number of sequences. A recovery of the controllers skips about 2^51, and the length overflowed. It could also shrink to 1 on a disk whose fixed cost of a sweep is over 20 s.
- Start-up dropped an intact file if one file of an incomplete repair covered it, and then dropped that file too. It needs a repair across two segments, which only shards have.
- The state file has one stamp for all files. A file with a damaged header has stamp 0, so the next write of the state lowered every file to its header. With expiring link entries, that would have made the whole set corrupt at the next start.
- A window that recovered controllers closed at an earlier round was merged across that round, and then failed every read.
- Splitting `AddToReport` dropped a case that had been added to it minutes before, and a diverged log replica with the only copy was destroyed. A regression scenario found it; the random seeds that were run before landing did not.

## Rejected on paper

| Option | Why not |
|---|---|
| A scrub lock for each file, with group commit of the redo log | A batch would hold one patch for each worker, and costs four fsyncs besides those of its files. |
| Keeping group indexes beside the locator | They were rebuilt at each start, and needed the scrub slot for up to 10 s. |
| Abandoning a copy that holds the watermark back | During a burst the donor is behind too, so no copy would finish. The receiver keeps its floor for up to 5 s instead, so that the copy is admitted. |
