# Erasures removed shared traces from before a rule change

**Found by** the independent checks of the operator's tools (`upgrade_under_load --release e9dc277 --shared-traces`) and of the core.

**Symptom.** An upgrade from e9dc277 removed 234 of 3,588 records of shared traces, and 180 in a rerun. A trace with 10 riders under a later alias lost its summary when 5 of them were erased.

**Wrong guess.** The failure was put down to [rounds alone](retry-erases-old-shared-trace.md). The records of e9dc277 have no link rows, so rounds give them no owners. There were four causes, all of them values without a link row.

| Cause | Fix |
|---|---|
| Each store removes its matches at once, and a search saw only the derived links of the store that asked | A search reads the derived links of all nodes, after the records. |
| A later erasure no longer saw the riders of an earlier one | The ledger keeps each shared marker that no link row has, for the retention. |
| e9dc277 had already removed some riders, and kept no evidence | A trace of that release that still names two riders is shared, if that release has erased enough people to make nine. |
| A round stored owners from link rows alone | Rounds store none until the rows before the change are regrouped, which offsets decide. After that they store none only for the traces of those rounds. |

**The third has no exact fix.** A pooled trip of two riders and a job of twelve, of whom e9dc277 erased ten, leave the same records. The receipt promises linked records only after `linked_since`, and shared traces always, so both stay. A trace with one rider is still erased: otherwise no trace of e9dc277 would be. Its records are recognized by a time before the upgrade together with a value that has no link row, because rounds and merges keep no format version.

**Its second attempt.** The independent check of that fix kept the traces of one rider that also had `user:48213001_profile` or a login, because the rule counted values. Nodes now report the [variants](variants-of-an-erased-id.md) in old records, and values that are all in one request count as one person. That costs a second scan of each old naming record, and a read of the digests of the erasure. A job also loses its other records if one request names all its remaining riders. A variant still counted if it was only in a resource or in a removed record, which is [fixed](variants-beyond-stored-records.md).

**The withdrawn attempt** omitted all owners for a horizon, and a receipt then lacked a download. An export took a regrouped row without owners for one whose trace names nobody, so a row with a session was listed only as unchecked. Exports now look up the owners of rows through the last round that has omitted any. That also covers [rounds without a lookahead](short-lookaheads.md).

**Cost.** Not measured.

- Derived links are not settled while a collector or storage node is down. That node blocks the erasure anyway, but the linked records stay readable meanwhile. Other searches skip it, because reads can wait for them.
- For two horizons after a change, a search makes one more call to each of those nodes, which reads its files of derived links.
- Exports of records before the change look up every trace without an owner, and wait for unreadable link shards.
- The layout has a second offset for each partition.

**What remained.** An owner that a round or an export stored *before* the change still erased at once. That has [its own fix](owner-before-an-alias.md).

**Tests.** `TestJobBeforeARuleChangeStaysSharedWhileItsRidersAreErased`, `TestUpgradeKeepsAJobWhoseRidersTheFirstReleaseHasErased`, `TestTraceOfTheFirstReleaseIsSharedOnlyWithASecondPerson`, `TestRequestWithAllIDsErasesATraceOfTheFirstRelease`, `TestOnlyTracesThatPrecedeARuleChangeGetNoOwners`, `TestReceiptListsTheDownloadOfARoundWithoutOwners`, `TestDerivedLinksOfOtherNodesCountTowardsASharedTrace`. `TestRecordsBeforeARuleChangeLinkAndShareTheirTraces` is now strict.
