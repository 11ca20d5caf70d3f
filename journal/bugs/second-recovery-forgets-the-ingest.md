# After a second recovery, a late node shortened the retention

**Found by** an independent tester (a model), by reading and then on real processes.

**Symptoms.** A recovered cluster with an outdated uptime stored 20 records. The controllers were recovered again, and a node with the uptime from before the first recovery started before the collectors. All 20 vanished at an age of 14 s, under a `retention` of 60 s. With a restart in place of the second recovery, they stayed.

**Cause.** Each recovery reset `has_ingested`, so that [jump](../decisions/uptime-jumps.md) did not extend the retention.

**Fix.** A recovery keeps it. A heartbeat does not show from which lost history its uptime comes, and to keep records longer is the smaller harm.

**Cost.** Only the first recovery of a cluster keeps the retention exact. After a later one from a survivor that is S behind, records stay up to S longer, as after an outage of S.

**Test.** The last check of `TestNewLeaderKnowsOfIngestSinceTheRecovery`, which expected the reset before, and fails with it.
