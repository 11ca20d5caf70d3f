# The run of a failed round returns no record of lost storage replicas

**Found by** simulation seed 9134, and analysed by an independent tester (a model). It is open, and was not tried on real processes.

**Symptom.** After the loss of both storage replicas and `recover`, a record is absent that a surviving disk had. The check reports a single record, or a whole batch whose 200 seems to follow `recover`. That time is an artefact: `exemptAnswers` moves the end of each attempt that needs a resend to the recovery.

**Cause.** A round writes its runs, and both storage replicas of a partition are lost before it commits. `recover` declares their batches lost. `releaseFailedRun` [returns the rows of a run](last-copy-in-a-failed-round.md) only if a later round has taken them into a shard that is lost. Here no round takes them, so the run is deleted.

The failures were first suspected of commit 6a2f7c60. 112 runs with it and 70 without it gave 2 and 9 failures. A listing of the disks at `recover` showed the first missing record only in a run of the first round, in all 10 of them that had the listing. So that commit does not cause it.

**Why it is open.** No fix was built. It needs the return of rows beside retries that are stored whole, because `recover` has freed their ingest IDs. Without that, a record would be stored twice. The loss takes two disks, and `recover` reports those batches.

**Test.** `TestRegressions/run-of-lost-storage`, an expected failure in 19 of 24 runs. In the others, no surviving node has that run.

## Two other failures of that seed

Each was seen once, and neither has a test or a known cause.

| Failure | What is known |
|---|---|
| Exports lacked 12 records of lost storage for about 10 s after `recover`. Later reads had them. | It happened without 6a2f7c60. The listing was not in that build. A resend that further faults have delayed would explain it. |
| An unnamed record of a partition without a loss was absent. Another batch of its trace had a rejected identity and the mention of an erased rider. | It happened with 6a2f7c60, and its history was not saved. None of the runs above repeated it, so they neither blame nor clear that commit. On real processes, 24 such traces without a fault and three runs with two lost disks kept every surviving record through erasures, the link horizon, a rule change and retries. If that batch was lost, it may be a [lost identity](lost-identity-vetoes-nothing.md). |
