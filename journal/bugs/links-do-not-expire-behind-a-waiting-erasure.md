# Link tombstones did not expire while an erasure waited for their space

**Found by** an independent tester (a model), in the check of [the wait for space](../decisions/erasures-wait-for-space.md).

**Symptom.** The 600,000 link tombstones of a completed erasure had left a query node with less than a quarter of its reserve, and the data nodes were below theirs. A second erasure, of 300,000 traces, waited with `disk_full` and `link_backlog`. The first tombstones were due after 25 s and never expired, so it and every later erasure waited for an operator.

**Cause.** A cycle. Expiry waits until every consumer has acknowledged the head of its due time, because an invalidation must outlive the erasure that follows it. The deferred sweeps acknowledge nothing before the discovery, and the discovery waited for the space of the expiry.

**Wrong guess.** I expected the cycle with any erasure that waits for space. Derived links do not hold the acknowledged stamp back, so with 1,000 traces the tombstones expired, also across a restart of a storage node. It takes a deferred sweep.

**Fix.** While a disk is critical, the due link entries before the first one with an invalidation expire without that acknowledgement. They are still acknowledged themselves, and those of open erasures stay. The command and its fields are unchanged.

**Test.** `TestLinksBeforeAnInvalidationExpireOnACriticalDisk` fails without the fix, and also if the invalidation expires. With real processes, the second erasure completed once the first tombstones had expired.

**Cost.** In that state the leader decodes the due link entries once.

**Open.** After a rule change, an invalidation can be among the oldest entries. Those behind it still wait for the acknowledgement, and the erasure for space from retention or from the operator.
