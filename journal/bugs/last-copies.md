# Last copies that a recovery deleted

Found by the independent checks of recovery and of the operator's tools, and by [seed 573](../decisions/simulation.md). The rule now: a copy is given up only after what it alone holds is saved.

## Storage replicas that lacked a part

**Intact storage:** `recover` destroyed every storage replica that ended below the start of the log, because a replica cannot have a gap.

All of them now stay. The map records the lost range. Each replica first copies what any other has, joining ones included, and then appends an empty segment through the start of the log, so readers, rounds and later copies need no notion of a gap. A first version kept only the longest replica, which loses the ranges that are corrupt on that one. Leaving the gap as a corrupt range would have needed a second `recover`.

A replica that cannot be opened may have intact segments, so `recover` refuses until it is repaired or its directory is deleted. A replica that had not met a leader since its start counted as complete; the offsets decide now.

The reproduction's mode `storage` cannot pass. It waits 14 s, in which the idle merge joins its five segments into one, so "the newest segment" is the only one. With three batches, which are not merged, 20 of 30 records survive. The independent check of the operator's tools confirmed that the reproduction itself deletes every record, and wrote a stricter one. A second check saw that one pass, and fail on 7554404.

Tests: `TestRecoveryKeepsStorageReplicasWithRecords`, and the scenarios `lost-newest-storage-segment` and `lost-sources-of-joining-replica`.

## A durable offset that outlived its storage replicas

**An understated loss:** the seed's log ended in an unapplied entry that said "storage has everything through N". The recovery committed it, and the seed deleted the last copy of batches that the report called safe.

Counting that entry in the report would have been true, and would have lost the batches. Instead a recovered log ignores durable offsets from before the recovery, and a replica without a leader deletes nothing, so the `SeedStart` that it reports still holds when it restarts as the seed. While a log has a quorum but no leader, `recover` declares no loss. Test: `TestRecoveredLogIgnoresEarlierDurableOffsets`.

## The replaced survivors of a log

**A second survivor:** the other survivors deleted their logs after 30 s, or at once if no free collector seemed to exist, and `recover` ignored them if the seed was lost meanwhile.

They now keep their files until a second log is active, without a timeout, and one of them is the seed of the next recovery. The timeout existed because the second log may fit only on their nodes. It is now placed beside the old files. Tests: `TestSecondLogIsPlacedBesideAReplacedOne`, `TestPostponedRemovalKeepsAndReportsTheFiles`, the scenario `lost-seed`.

## The runs of a lost commit

**An intact run:** most controllers and both storage replicas of a partition are lost just as a round commits. No surviving node has stored that commit, so the holders dropped their runs as those of a failed attempt, although nothing else held that partition's rows.

| Option | Result |
|---|---|
| Sources keep their rows until the holders have stored the commit | No gain: the sources are what is lost. Not built |
| Register the frontier with the attempt, and commit it after the adoption | If one shard has lost both holders, this loses its rows of every other partition, whose sources still have them. Not built |
| Build a storage replica from the runs | The runs must outlive their window, and rows would move backwards. Not built |
| **Filter the runs, and commit them without moving the frontier** | Built |

After the adoption, the leader computes what `recover` would give up in each partition. The holders remove all other rows from the runs of the attempt, and if a row remains, the attempt commits. The layout version is skipped first, so that a late node cannot bring the lost commit back. The layout carries the filter for holders that were quarantined, and `recover` gives up at least its range, so no row appears twice. The filtering runs beside the planner, which it used to block for up to 2 minutes.

### Why the first version failed CI

`lost-commit-with-failed-source` counted 4 of 12 records once. On that commit it failed 2 of 300 runs under load, and further runs with a dump of every disk showed two causes.

| Cause | Evidence | Now |
|---|---|---|
| A fault of the scenario. It assumed that the round after a blocked one takes all twelve batches, but the round can end before the segment of one partition. The missing records were then only on the two disks that it destroyed. | In each of 5 dumped failures, no run had the missing records before the fault. | The scenario waits for a round whose runs have all twelve, and still requires all twelve. |
| A possible loss. The filter was computed from the reports of logs that had just restarted and had no leader. The next leader can commit a higher durable offset, so the log drops rows that the filter has removed from the runs. | Read from the code. One failure filtered 0.1 s before the election, but had no dump. | The filter is a dry run of `recover`, and waits while a quorum is electing: `TestLostOffsetsAreListedOnlyWhenTheyAreFinal`. |

Tests: the scenarios `lost-commit*` and `TestSalvagedRoundHasOnlyLastCopiesOnEveryHolder`.

## Cost

The map gains `gap_after` and `gap_through`, the layout `salvages`, and reports `seed_start`. A log replica without a leader does not truncate, so it acknowledges no erasure until it has one. After a log recovery, a node may hold two copies of a spill until the new one has caught up. After a controller recovery, rounds and shard repairs wait until the loss of every partition is final.

## What remains

- A log with a leader deletes what both storage replicas had confirmed within about 10 s, also if both are lost in those seconds.
- A salvaged run that is corrupt on every holder before its merge is given up whole, with its readable pages.
- The runs of an attempt that fails under surviving controllers are dropped, also if both its sources are lost.
