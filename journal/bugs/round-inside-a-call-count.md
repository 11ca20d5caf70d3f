# A round fell inside a count of remote calls

**Found by** CI, once, at a load above 100: `TestTombstoneCheckMakesNoRPC` counted 2 calls of `regroup.describe` during 120 batches.

**Cause.** The test restarts the cluster, and a new controller leader starts a round. Its list of the calls that depend on time lacked those of a round.

**Failed attempt.** Adding `regroup.describe` and `partition.flush` to the list. A review found that weaker, because a batch can call `partition.flush` too, and incomplete, because a round with rows calls more methods.

**Fix.** The cluster of this test runs no rounds, so none of their methods has an allowance. The list has gained three methods that no batch calls: the confirmation that precedes the copy of a segment, and the two with which a replica checks its uncommitted entries after a restart or an election. `partition.history` failed 1 of 12 runs, at a load above 400.

**Cost.** None.
