# A round fell inside a count of remote calls

**Found by** CI, once, at a load above 100: `TestTombstoneCheckMakesNoRPC` counted 2 calls of `regroup.describe` during 120 batches.

**Cause.** The test restarts the cluster, and a new controller leader starts a round. Its list of the calls that depend on time lacked those of a round.

**Fix.** The list has them, and the confirmation before a copy. Their bound is that of the other periodic calls, which one call for each batch exceeds.

**Cost.** None.
