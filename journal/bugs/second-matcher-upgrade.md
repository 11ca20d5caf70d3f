# Bringing matcher version 3 to existing clusters

**Problem.** Stored subject lists and owners come from the old matcher. Completed erasures had left records that now match, or are now linked. The first upgrade could run only once, and a higher version would have given clusters of 7554404 the initial rules of e9dc277.

**Design.** The upgrade is one rule change of all keys, which states its matcher version. A logged command without one replays as version 2. That includes a restore, which forms a cluster while it is applied. Only erasures of version 1 add `erased_keys`.

The backfill finds what now matches. It does not find a record that a placeholder had kept, because that record lost its owner. The only evidence is the link tombstone of its trace, for 13 hours.

| Option | Verdict |
|---|---|
| Let the backfill apply old link tombstones | It takes days on a full node. They would have to outlive it, with all later ones, or a masked record would return. |
| Append them again under new sequences | Chosen. Every consumer scrubs them by its trace index, and they expire as usual. The queue of the ledger holds only their ranges, and `backfilled_version` waits for it. |

An export keeps only the owners that its rows are linked to, so an older one can lack some. Failing all older exports would discard those that are certainly right. One fails only if it has a row with a trace that does not certainly name a rider.

**Not repairable.** Records whose link tombstone has expired, false shared markers, owners from `process.user.id`, and records that were wrongly removed. The changelog says which receipts to doubt.

**Tests.** `TestUpgradeErasesWhatTheSecondMatcherKept` opens a cluster that 7554404 wrote. `TestExportOfAnOlderMatcherFailsIfItsRowsNeedOwners`.

**Cost.** All stored data is matched again, and erasures wait for that. Link tombstones double for 13 hours. Later receipts list every earlier download as unchecked, as after any rule change. Three optional JSON fields.
