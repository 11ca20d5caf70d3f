# The reported period of a loss is late after an outage

**Found by** the independent check of the final code. 7554404 does the same.

**Symptom.** A cluster stopped for 40 s before a `recover`. The period in `window_losses` started 41 s after the arrival of the lost records.

**Cause.** Windows have their arrivals in cluster uptime, which stops during an outage of the controllers. `describePeriod` subtracts it from the current wall time.

**Fix.** Each round stores wall times in its window. Converting at the round alone would still be late for records that arrived before or during the outage. So the registry keeps the earlier origin of the uptime until those are regrouped, and the period covers both origins. It can be wider by the outage. Windows of earlier releases still shift.

**Test.** `TestPeriodOfAWindowIncludesItsArrivalsAfterAnOutage`, with records before, during and after an outage.
