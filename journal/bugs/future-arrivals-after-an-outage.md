# Arrivals of a controller outage lie in the future

**Found by** an independent tester (a model), on real processes.

**Symptoms.** The last batch of an outage of 170 s was not regrouped 150 s later. Without rounds, a child record outlived the link row of its root in another partition, and stayed readable after the erasure.

**Cause.** The uptime stops without controllers, while collectors extrapolate it. Each plan gave such a segment the current time, so it never became due. Retention stops at the first segment that has not expired, so it also kept all later ones.

**Fix.** A storage node remembers when it first listed the end of a replica, and orders the parts from that time. Without rounds, the store rewrites a segment whose arrival is over 10 s ahead, once the controllers have confirmed the uptime after it was stored. It takes the arrival of the next segment, or the current uptime, and never one below its predecessor's.

**Rejected.**
- Letting the uptime jump to the extrapolation. It removes future arrivals altogether, but links and tombstones would then age while the batches that need them get 503, and one fast clock would expire records.
- Bounding the extrapolation. A collector that is only cut off would stamp too early, and its records would expire early.
- Expiring every segment before an expired one. One arrival that is too low would delete a whole partition.

**Cost.** Without rounds, the data of an outage is written once more. If storage lags beyond the end of the outage, those rows count from when it takes them.

**Tests.** The scenarios `shared-trace-of-a-controller-outage` and `linked-record-behind-a-future-arrival`.
