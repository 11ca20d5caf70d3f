# The checker took a batch that was stored again for expired

**Found by** the seed 9106, which failed with `expired_record` in 4 of 4 runs. The check was wrong, and the product is unchanged.

**Symptom.** With a `retention` of 45 s, a query at 205 s returned records of a batch that was acknowledged at 3 s.

**Cause.** The batch had expired on time: no read returned it between 42 s and 174 s. A recovery then freed its ID, and the workload repeated it at 174 s. That retry was no replay and got a new position, so its records had a new arrival. An ID is promised only for the retention period. The simulation kept the first response, turned the second into an unknown outcome, and counted the retention from the first. All five histories had such a retry.

The first guess was the [jump of the uptime](../decisions/uptime-jumps.md), because the seed also recovers the controllers. It failed alike before and after that change.

**Fix.** An attempt that ends after a recovery can have freed its ID, and has a new position or no response, starts a retention of its own. The records must still be absent between the two, and after the second. Every other attempt extends nothing.

**Tests.** `TestBatchThatIsStoredAgainHasANewRetention` and `TestOnlyTheRetryOfAFreedIDStartsANewRetention`. The seed then passed 40 of 40 runs.
