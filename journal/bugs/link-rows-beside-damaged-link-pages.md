# Link rows of an erased rider outlived the completion after damaged link pages

**Found by** the simulation, in 1 of 400 seeds with mostly lost disks, and in 16 of 20 repetitions of that seed. It has not been shown on real processes.

**How it showed.** `recover` gave up damaged pages of a link shard. At the next completion, `inspect` found the rider's digest in link rows of storage replicas, which had not yet dropped the regrouped offsets.

**Cause.** Discovery reads those offsets only from the shards. It removes a subject from [rows that it has not read](discovery-reads-one-copy.md) after the loss of a whole link shard, but did not after that of pages.

**Fix.** Both count.

**Cost.** One more link tombstone for each erased subject, until that window expires.

**Test.** `TestDamagedLinkPagesLeaveUnreadRows`. None of 20 repetitions of the seed showed it with the fix.
