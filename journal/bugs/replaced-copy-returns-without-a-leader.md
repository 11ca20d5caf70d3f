# A replaced storage replica deleted the last copy at its return

**Found by** the simulation, in 1 of 150 seeds in which half of the operations were the recovery of a stale controller, and in 1 of 21 repetitions of that seed.

**How it showed.** A storage replica was replaced while its node was down. Both current storage disks and the controller majority were then lost. The node returned with its files, `recover` gave up their records, and the node deleted them.

**Cause.** A released replica is [reinstated](recover-beside-a-replaced-copy.md) if no member is complete, but only while its node is down. Here the controllers returned together with that node, so they never saw both conditions at once.

**Fix.** A released replica keeps its files until a leader has compared them. Meanwhile it now reports its offset, and is reinstated if the partition has no leader. Opening it ends that comparison.

A node that returns to a working leader still deletes its copy at once. It cannot know of a loss that the controller has not noticed.

**Cost.** None.

**Test.** The scenario `replaced-copy-returns-without-a-leader` counted 0 of 3 records in 3 of 3 seeds. On real processes, the partition had no storage replica left before the fix, and has all 100 records with it, without `recover`.
