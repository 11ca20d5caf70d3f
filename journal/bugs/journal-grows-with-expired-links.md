# The tombstone journal grew with expired link entries

**Found by** the review of [growth that stays](../decisions/growth-that-stays.md).

**How it showed.** Each link entry left a frame of 20 bytes on every node, for ever: 1.7 MB a day if an erased person sends one late link a second. Each start reads all of it.

**Cause.** The journal was never rewritten, because views hold offsets into it.

**Fix.** The maintenance of the set [compacts it](../../docs/internals/format/tombstones.md#journal). A view whose file has been replaced reads its sequences from the current one, so it still pins no file. The format is unchanged, so no cluster version is needed.

| Option | Verdict |
|---|---|
| Copy the frames with tombstones or rules, and join only the others | **Chosen.** No tombstone is encoded again. What stays is proportional to the erasures, which never expire. |
| Encode the whole prefix into full frames | Not built. It saves about 14 bytes for each erasure, and would drop the fields of rules that a later release has written. |
| Keep the old file open for old views | Not built. Views have no release, so it would take a finalizer. |

The joined frame states that its own entries have expired. Without that, a journal that is cut at later damage would claim link entries that it lacks.

**Tests.** `TestJournalForgetsExpiredLinkEntries` was the expected failure: 19,744 bytes against a limit of 4,096. `TestViewsOutliveTheCompactionsOfTheirJournal` reads beside and after compactions. `TestCompactionOfTheJournalSurvivesPowerLossesAndErrors` fails without the fsync of the file or of the directory, and `TestCompactedJournalEndsConsistentlyAtAnyDamage` without that statement.

**Cost.** Once links have expired, a node reads its journal once more after each start and each doubling. A compaction needs space for the copy, and new tombstones wait for two fsyncs.
