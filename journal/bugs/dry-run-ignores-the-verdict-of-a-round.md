# A dry run said 0 for records that went with their stored owner

**Found by** an independent tester (a model), with random traces on real processes.

**Symptom.** A trace mentioned a rider, and another rider's identity, or a ninth value, arrived after its round. The dry run reported exactly 0 linked records, and the erasure removed those of that round, which the rules allow.

**Cause.** The dry run merged the stored owners into the verdict on the whole trace. The erasure also removes each record that has the subject as its owner.

**Fix.** The preview names the traces with such a record, and the count applies the owners of each row. While records precede a rule change the filing may release them, so such a row makes the count a lower bound.

**Test.** `TestDryRunCountsTheRecordsOfARoundThatPrecedesAVetoOrANinthRider` (`-slow`).

**Cost.** One more scan of a vetoed or shared trace, only if the subject owns one of its records.

**A test that asserted the bug.** `TestLinkedRecordsMatchModel` failed after this fix. It expected a `linked_count` of only the records that must go, although its own erasures removed more, and the manual counts those too. It now expects the records that must go, and those that may go and are absent afterwards.
