# A handover from a slow disk refused the batches in flight

**Found by** the independent check of durability.

**Symptom.** With fsyncs of 400 ms on the leader, each of eight clients got one 503, "the outcome of the batch is unknown".

**Cause.** The followers committed the last entries and elected the successor before the leader had synced them. A replica applies only what it has synced, so it stepped down without their outcome.

**Fix.** A handover first holds new proposals back and waits until the leader's whole log has gone to the state machine, for at most 2 s. A leader whose disk has stalled does not wait.

**Test.** `TestSlowLeaderAppliesItsProposalsBeforeAHandover`.

**Cost.** A handover takes one commit longer. With fsyncs of over a second it can still refuse batches.
