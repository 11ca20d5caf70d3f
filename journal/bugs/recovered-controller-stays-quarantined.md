# A recovered controller never led if its directory was quarantined

**Found by** an independent tester (a model), on real processes.

**How it showed.** Controllers with data roles returned to snapshots, and the data nodes witnessed it. The recovery exited with 0, but no controller led again.

**Cause.** A quarantined directory started no Raft group, and only a controller could end the quarantine. The new test found a second cause: the recovery waited without a timeout for a rolled-back replica that was itself waiting for the other voters.

**Fix.** The recovery marks the identity. Until another controller has joined, that directory runs its control replica in a quarantine too, unless another controller leads. Its partition logs stay stopped, and it is replaced like any quarantined member. Clearing the quarantine would have let those logs vote with forgotten votes. Each call for the progress of a replica has a timeout of 5 s.

**Test.** `TestQuarantinedControllerLeadsAfterItsRecovery`, which hung before the fix.

**Cost.** Each start of such a node looks for another leader for 5 s.
