# The callee could close an idle connection first

**Found by** reading, by an independent tester (a model). It was not shown on real processes.

**Symptom.** A request that meets the close in transit has an unknown outcome, which is a 503 for a batch.

**Cause.** The caller closes a connection at the first tick of `idleTimeout` that has seen no input. The response to a canceled call is such input, so that can take two ticks. When `idleTimeout` rose to two minutes, the timeout of the callee stayed at three.

**Fix.** The callee waits for five minutes. A callee of release 0.4.0 still waits for three.

**Test.** `TestCallerClosesAnIdleConnectionAfterALateResponse` failed before.
