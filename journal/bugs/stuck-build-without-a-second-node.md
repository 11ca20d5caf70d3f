# A round waited a minute for a stuck build

**Found by** [repeated runs of a scenario](faults-that-provoked-no-event-of-a-round.md), in 2 of 160.

**How it showed.** A round had omitted a source. A build on the other node of one of its shards did not end, and the round failed after its minute with "no result within 1m0s". Erasures waited as long.

**Cause.** The candidates of a build were fixed for a pass, and substitutes were added only between passes. Two siblings had the same effect, by reading: a node that had been overtaken once took over no task, and the only build of a small round had no median to be late against.

**Fix.** A build is *stuck* after 10 s and four times the median, or after 10 s if it is the only one. Each shard that only its node can build then gets a substitute, and any node that is not stuck may duplicate its tasks. The build continues, and the first result counts.

| Option | Verdict |
|---|---|
| Fail the build, and let the next pass add the substitute | Not built. It discards a build that is only slow, and fails the round if no node is left. |
| Add the substitute once the build is late, after 1 to 3 s | Not built. A substitute copies the whole shard, and a busy cluster has many late builds. |

**A wrong assumption.** A disk that hangs was not the trigger: the watchdog of the task already fails it after 10 s. The simulation holds a task before that watchdog starts. On real nodes the stall takes a build that advances very slowly, or one that waits for a layout or a peer. It was not reproduced on real processes.

**Tests.** `TestSubstituteTakesAStuckBuildWhoseOtherNodeIsOmitted` failed for all 6 pairs of nodes before. `TestOnlyTaskIsDuplicatedOnceItIsStuck` covers the small round, and `TestLongBuildsGetNoSubstituteIfAllAreLong` a cluster that is only busy.

**On real processes.** An independent tester (a model) delayed the creation and the fsyncs of shard files on two or three of five storage nodes with `strace`, so that builds took 16 s and more, and killed some of those nodes. Two builds were duplicated, and substitutes were requested six times. `tombline-load verify` and its audits of all disks found no violation in 22,344 records and 125 erasures.

**Cost.** One more copy of each shard that gets a substitute, and one more build.

**What is left.** A round still waits if none of several builds of a kind finishes, or if no other node can get the slices. A split, and the scan of a source that was late in the previous round, rely on the watchdog alone.
