# The test of a quarantined survivor depended on the placement

**Found by** repeated runs, by a model: `TestQuarantinedControllerLeadsAfterItsRecovery` failed in about 1 of 10.

**Cause.** Random node IDs place its one partition. Where the controllers shared it with no data node, all their witnesses were rolled back too, which is undetectable. They kept their quorum, and the recovery rightly refused.

**Fix.** The test was wrong. Zones now give each of two partitions a log replica on a data node. That exposed a second race in 63 of 120 runs: the test stopped calling `recover` once all nodes were up, although a partition with two rolled-back replicas accepts it only then. It now also waits for the leaders, within the same timeout.

**Test.** 200 of 200 runs pass, with every earlier assertion.

**Cost.** None.
