# `recover` gives up records whose last copy is the run of a failed round (open)

**Found by** the simulation, in 1 of 240 seeds with mostly restores and lost disks (seed 956316 with those operations). 96 repetitions of that seed passed.

**How it showed.** After `recover` had reported lost shards, 2 records were missing. The checks excuse that only if no surviving disk had them.

**Cause.** A holder stops with the run of a round that then fails. The next round stores those rows in a new window on other nodes, and both of those disks are lost. The holder returns, and keeps the run while it cannot release its old shard. `recover` looks for copies of the lost shard only, so it reports the rows as lost.

A scenario with that order and running clients gave the same violation in 6 of 24 seeds. In the three that we examined, the missing record was only in such a run. For the original run this is inferred: its disks were not kept, but its log shows the failing releases.

**No fix was tried.** It was found too late. A salvage would have to select the rows of the lost shard from a run of another window, without the owners that the later round gave them. The check is unchanged, so a random seed can still meet this.

**Test.** The expected failure `known-issue-last-copy-in-a-failed-round`, which shows it in some runs.
