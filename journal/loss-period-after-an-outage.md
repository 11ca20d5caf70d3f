# The reported period of a loss is late after an outage (open)

**Found by** the independent check of the final code (`loss_period_shifts_after_outage`). 7554404 does the same.

**Symptom.** A cluster stopped for 40 s before a `recover`. The period in `window_losses` started 41 s after the arrival of the lost records.

**Cause.** Windows have their arrivals in cluster uptime, which stops during an outage of the controllers. `describePeriod` subtracts it from the current wall time.

**A fix** must store the wall time of each window, or every outage. It was not attempted.

**Test.** `TestPeriodOfAWindowIncludesItsArrivalsAfterAnOutage` is the expected failure.
