# A listing with `start=0` covered only 24 hours

**Found by** the independent check of queries.

**Symptom.** The label values of Prometheus and Loki omitted a service with three-day-old records for `start=0`, and had it for `start=1`.

**Cause.** The parsed time 0 stood for an absent parameter.

**Fix.** The handlers look at the parameter.

**Test.** `TestCompatibleAPIsFindWhatTheyDisplay/StartZero`.

**Cost.** Such a listing reads all that it asks for.
