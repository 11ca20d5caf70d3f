# Frequent restarts of storage nodes starve the rounds (open)

**Found by** fault tests at peak load, and reproduced by the independent check of overload (`storage_restarts_starve_rounds`).

**Symptom.** With one of nine slow storage nodes killed every 7 s, rounds regrouped about a quarter of the arriving rows. They resumed within 10 s of the last fault. No record was lost, and the rows stayed queryable and erasable in the storage replicas.

**Cause.** Every storage node takes part in every round, and the failure of one discards the whole attempt.

**Not fixed.** Avoiding a node after its first failure cannot help, because the next victim is another node. Smaller rounds fit between two faults but spend that time on their fixed costs. A fix has to repeat only the failed node's part of an attempt, which changes invariant I12. These are conclusions from the code; none was built.

**Test.** `TestRoundsCommitWhileOneNodeAfterAnotherRestarts`, expected to fail.
