# A flood of dense batches took the lock for large batches from a light token

**Found by** an independent tester (a model).

**Symptom.** With log lines that have three identifiers, a light token got 503 for 30 to 41% of its batches. Matcher version 5 counts such lines below the limit. With lists of 50 IDs a line, which exceed it, the light token still got 503 for 22 of 23 batches.

**Cause.** A batch above the usual limit on subject occurrences needs the one lock of its node for large batches. Whoever asked first after a release got it.

**Fix.** The lock is a `fairshare.Semaphore`. A light caller waits up to 2 s and goes next. The others are refused at once, as before, so that a flood holds no memory in a queue. The light token then got 200 for 13 of 13 batches, and the flood for 125 instead of 104.

**Cost.** A waiting batch keeps its reservation for up to 2 s.

**Test.** `TestLightCallerGetsTheLargeLockDuringAFlood`.
