# Rounds stalled on 500 machines

**Found by** [run c](../measurements/where-the-time-goes.md): at 10M records/s with faults, rounds regrouped 0.003% of the rows in 150 s. No record was lost. [The decision](../decisions/rounds-without-waits.md) has the designs and their numbers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A plan took 17 s beside idle storage | A round waited for a new flush of every partition. | It takes the rows that a finished flush follows. | `TestRoundsDoNotWaitForASlowPartition`, `TestPeriodicFlushesLetRoundsFollowEachOther`, `TestRoundLeavesTheRowsThatNoFlushFollows`, the scenario `slow-flushes` |
| One node joined for 18 s | The link shards followed the 42,700 rows of the first round, whose join also read a lookahead of 400M. | They follow the rows that wait too. | `TestLinkShardsOfASmallRoundFollowItsLookahead` |
| The next joins took 6.5 to 9.5 s instead of 2 | By reading: every join looks its traces up in each window of the link horizon, so all asked the holder of that one shard. That lasts 12 hours by default. | A window has a link shard for each 8 nodes at least. | `TestShardCountsFollowTheVolume` |
| A new controller leader took small rounds | It started at an eighth of the limit. | It starts at the mean size in the last window. | `TestNewLeaderKeepsTheSizeOfRounds` |
| A power loss failed a round of 29 s, within 50 ms of the start of its builds | A source that died when only the last builder had not collected from it had one report, which counts as a cut link. It stayed in the round. | The driver calls a source with one report. | `TestRoundOmitsASourceThatOnlyTheLastBuilderMisses` |
| Found by reading | Canceling a late collect also dropped the second copy of the slices that other builders had split themselves, and its replacement got none. | The late node collects those during the builds. | `TestRoundSurvivesALossAfterALateCollect` |

The last two broke the promise that a round survives the loss of any one node. The log of that round was not kept, so the first is only the cause that fits its times.

**Open.** If a shard has only one node that can build it, as beside a suspect, the loss of that node after the collect still fails the round.

**Cost.** A call to each partition leader every 5 s while rows wait. An idle cluster of 1,000 storage nodes has 125 link shards instead of 1.
