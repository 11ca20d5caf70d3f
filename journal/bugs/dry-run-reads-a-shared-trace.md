# A dry run failed for a rider in a large batch job

**Found by** the independent check of [the count of linked records](dry-run-omits-linked-records.md), which caused it.

**Symptom.** With one record in a trace of 1.2 million spans, the dry run answered 503 after 30 s. It now takes 0.5 s.

**Cause.** Each row read the whole trace twice, although nine riders settle that nothing in it is linked. The limit of 15 s was checked only between scans.

**Fix.** A scan leaves a trace once it is shared, and the other rows of the request skip it. The limit cancels a running scan, and the count is then a lower bound.

**Cost.** A dry run that takes over 15 s gives a lower bound.

**Test.** `TestDryRunSkipsALargeSharedTrace`.
