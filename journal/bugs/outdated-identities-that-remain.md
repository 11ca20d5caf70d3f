# Three effects of a rule change that remain

**Found by** an independent tester (a model), with random traces on real processes. All three are open, and each test is an expected failure.

| Effect | Cause | Why it is open | Test |
|---|---|---|---|
| An erasure that completes before the upgrade from 0.4.0 is finalized keeps the linked records of a mention, if an identity of earlier rules vetoes it. The finalization does not remove them. | The read that [withdraws](../decisions/withdrawn-identities.md) the identity needs cluster version 3, and the mention is gone by then. | Waiting for the finalization would block every later erasure, in each cluster with a rule change in its retention. | `TestOutdatedIdentityVetoesNothingBeforeTheUpgradeIsFinalized` |
| A trace with exactly 8 riders and a login from before a `value_pattern` is shared. The receipt counts it. | The ninth value replaces the others in the owner list before any is withdrawn. | Not tried. It needs a second count without the withdrawn values. | `TestValueOutsideALaterPatternIsNoNinthRider` |
| A receipt omits a shared trace in which only a dropped record from before a rule change named the rider. | By reading: the filing releases that owner and so masks its link row, and a release belongs to no erasure. | Not tried. | `TestKeptTraceOfADroppedRecordIsCountedAfterARuleChange` |
