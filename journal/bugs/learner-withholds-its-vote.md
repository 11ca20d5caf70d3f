# A learner that had missed its promotion never voted

**Found by** the independent check of elections, as a lead. A test of three Raft replicas confirmed it; it has not been shown on real processes.

**How it showed.** A learner was cut off and promoted. The other two held an election, one compacted its log and the other stopped. The learner returned, and the two elected no leader, although no disk was rolled back.

**Cause.** A regression of [the check of candidates](elections-after-a-rollback.md). A voter that cannot compare the logs votes after 5 s without a leader. Raft forgets a leader only when the replica campaigns, which a learner never does.

**Fix.** A leader that has been silent for two election timeouts counts as none.

**Cost.** None.

**Test.** `TestLearnerThatMissedItsPromotionElectsCompactedLog`.
