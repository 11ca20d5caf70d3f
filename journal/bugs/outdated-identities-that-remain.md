# Three effects of a rule change

**Found by** an independent tester (a model), with random traces on real processes. The second is open, and its test is an expected failure.

| Effect | Cause | Fix, or why it is open | Test |
|---|---|---|---|
| An erasure that completes before the upgrade from 0.4.0 is finalized keeps the linked records of a mention, if an identity of earlier rules vetoes it. The finalization does not remove them. | The read that [withdraws](../decisions/withdrawn-identities.md) the identity needed cluster version 3, and the mention is gone by then. | The read has no gate, [see below](#before-the-finalization). | `TestOutdatedIdentityVetoesNothingBeforeTheUpgradeIsFinalized`, `TestErasureBeforeTheFinalizationIgnoresAnIdentityOfEarlierRules` |
| A trace with exactly 8 riders and a login from before a `value_pattern` is shared. The receipt counts it. | The ninth value replaces the others in the owner list before any is withdrawn. | A second count without the withdrawn values is safe only until the next round, [see below](#the-ninth-value). | `TestValueOutsideALaterPatternIsNoNinthRider` |
| A receipt omits a shared trace in which only a dropped record from before a rule change named the rider. | By reading: the filing releases that owner and so masks its link row, and a release belongs to no erasure. | The filing [retains the link](../decisions/deferred-links.md), and the discovery counts it. | `TestKeptTraceOfADroppedRecordIsCountedAfterARuleChange` |

## Before the finalization

Waiting for the finalization would block every later erasure, in each cluster with a rule change in its retention. But the gate was needless. Release 0.4.0 ignores unknown fields of this one request, and responds with what the records name and their stored owners. The leader takes all of that for named, so a node of 0.4.0 can keep an identity and cannot withdraw one.

On three processes with data of 0.4.0, 20 such traces and 40 with a real veto, one run each:

| Nodes, at cluster version 2 | Addresses that stayed | Vetoed records that stayed |
|---|--:|--:|
| All upgraded, before the fix | 20 | 40 |
| All upgraded | 0 | 40 |
| Only the controller leader upgraded | 20 | 40 |

While a node of 0.4.0 runs, it can be the leader and complete the erasure by itself, so no later release can fix that period. The changelog lists those receipts. The second read now has [its cost](../decisions/withdrawn-identities.md#cost) before the finalization too.

## The ninth value

By reading; nothing was built. Within 30 s a round stores the shared marker in a link row. That marker has to stand: the erasure of a rider removes their record and their digest from a shared trace, and leaves only the marker. So a trace of 8 riders and a login has the same stored data as one of 9 riders and a login after such an erasure, and a second count would erase that job. Counting again only where no link row has the marker would pass the test, which files at once, and no real case. A fix needs a marker that tells whether a value was ever removed behind it, which is a new format of link rows and does not cover the stored ones.
