# `recover` did not report a newly added partition that was lost

**Found by** the seed 2001573, which failed in 10 of 20 runs.

**Symptom.** Two disks were lost with most controllers, seconds after `add-partitions`. The recovered cluster had the old number of partitions, so no recovery reported the acknowledged batches of the new ones.

**Cause.** The only survivor that had heard of those partitions had no replica of them. A node stored the map only for a change of its own partitions, or when it learned of the recovery, and this one was restarted in between. The first scenario lacked that restart, and passed.

**Fix.** Every node stores a map with a further partition or other slots. That is one write on each node for each step of `add-partitions`. The partition is then adopted, and `recover` reports its log.

**Limit.** If no surviving node has received such a map, the survivors equal those of a cluster without that partition. Holding the slots until three nodes have stored it would only move that limit, and stop `add-partitions` in a cluster of three with one node down. Not built.

**Test.** `added-partition-lost-with-the-controllers`.
