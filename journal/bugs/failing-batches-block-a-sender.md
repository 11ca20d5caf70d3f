# Two failing batches blocked a sender's partition, and a slow link its buffer

**Found by** an independent tester (a model).

**Symptom.** Without a controller quorum, two batches with a late link stopped a `DirectRouting` sender: 20 ordinary batches made no attempt in 40 s. Separately, at 4 KiB/s a batch of 160 KiB blocked a `Buffer` for ever.

**Cause.** The gate took every transient error for congestion, and a batch kept its slot until it succeeded. The attempt timeout assumed at least 8 KiB/s, although a node accepts 1 KiB/s.

**Fix.** A batch passes its slot on after its backoff. While only failed batches hold slots, one new batch at a time makes its first attempt without one. The attempt timeout grows to the rate of a node.

**Rejected.** Rotation alone: behind 50 failing batches, an ordinary one would wait for 25 attempts and backoffs. Priority for new batches: under overload it would starve the retries. Recognizing the error of a late link: a batch that times out for its size has the same effect.

**Tests.** `TestFailingBatchesDoNotBlockAGate`, `TestAttemptTimeoutGrowsToTheLowestRateOfANode`.

**Cost.** An overloaded partition gets up to one more concurrent attempt from each sender; its throughput was not measured again. After repeated timeouts, a sender waits up to eight times longer for a node that does not answer.
