# An export kept rows whose links the recovery of a log had lost

**Found by** one run of the seed 6201295, as `receipt`. It was not shown on real processes.

**Symptom.** A batch was acknowledged by two log replicas whose disks were then lost, and `recover` reported it as possibly lost. An export that had started before became ready after the recovery, with three records of that batch that its trace linked to a rider. They were downloaded while that rider's erasure was open, and its receipt did not list the export.

**Cause.** An export scans rows, and looks up their owners later. It must fail if links were lost in between. `Finder.hasLostLinksSince` compared the lost shards and the lost ranges of storage, but not `LogRecoveryCount`. The lookup finds no link row, so the rows get no owner, and no erasure reaches those that name nobody. In the scenario, the export still has them after the completion. Its receipt has `links_lost_at`. That the seed took this path is inferred from its history.

**Origin.** The comparison is that of 086aa4b6, and release 0.4.0 has it. The scenario also fails at 7891174c.

**Fix.** The lookup fails if `LogRecoveryCount` of a partition has risen.

**Cost.** That also fails the running exports after a recovery that has lost nothing.

**Test.** `export-across-a-log-recovery` showed the bug in 60 of 60 runs before the fix, and passed 20 of 20 after it. The fix followed the independent check, and has had no tester. Without the loss of the disks, the export had no such row in 4 of 4 runs.
