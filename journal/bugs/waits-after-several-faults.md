# Three states that need an operator (open)

**Found by** the journal itself: [caveats](../measurements/caveats.md), [damaged files](../decisions/damaged-files.md) and [the simulation](../decisions/simulation.md). None loses a record or gives a wrong answer.

| State | Why it cannot end by itself | Test |
|---|---|---|
| Most controllers have lost fsynced entries, and stay without a quorum | That majority may have committed an erasure alone. The intact controller is the same whether it did or not, so continuing from it could forget an accepted erasure without a report | `TestControllersRecoverAfterMostLoseTheirLogs`, an expected failure. `TestRecoveryAfterMostControllersLoseTheirLogsKeepsWhatTheirDisksHold` shows that `--recover-controllers` keeps the records and such a tombstone |
| After a log recovery, one down storage replica stops the other | The down one may have the last copy of batches that the log has lost. A replica that passed those offsets would answer without them. It [waits only if](storage-waits-after-a-log-recovery.md) the other was ahead or unreadable | `TestLogRecoveryIsNotCrossedWhileAPeerIsDown` requires the wait |
| Separately merged copies whose damaged [page summaries](separately-merged-copies.md) have both met an erasure need `recover` | The readable rows are combined, but no count shows whether a missing row was erased or lost | `TestSeparatelyMergedCopiesWithDamagedSummariesRepairEachOther`, an expected failure. It requires every row after the consent |
