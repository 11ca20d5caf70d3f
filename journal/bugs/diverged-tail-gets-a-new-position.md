# The newest batch of a diverged log could get another position

**Found by** a run of all tests, in which `rollback-of-one-election` failed once. An independent tester (a model) traced it.

**Symptom.** After an unwitnessed rollback, the retry of a batch reported 0:71 instead of 0:51. The batch was stored once.

**Cause.** The holder was a follower that was killed 205 ms after the 200, before it had stored that commit. At its return, two repairs resent the entry. The repair of a divergence keeps the first response, and that of overwritten entries gives a new position. The first request to reach the leader won.

The check excuses a new position only for the last 100 ms, the tick at which a leader stores its commit. A follower first has to hear of it. That took up to one more tick, and takes up to two since heartbeats are omitted beside appends, which widened the window. Both figures come from reading.

**Fix.** A replica whose applied terms contradict those of the leader resends its uncommitted entries as the repair of the divergence does. The check is unchanged. The first attempt changed only the source of the resend and omitted its position, and failed 22 of 50 seeds.

**Limit.** If no committed entry has diverged, the entry looks like any that a leader overwrites, and gets a new position. The manual now gives the window of a follower too.

**Test.** `rollback-of-an-election-and-the-newest-batch` failed 4 of 8 seeds, and passes 100 of 100.
