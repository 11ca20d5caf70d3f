# What an earlier matcher stored is not all judged again

**Found by** the independent check of [the fix for the log bridges of Go](ids-of-go-log-bridges.md). Both are open, and no fix was built.

**A trace that 7554404 took for shared.** Its link row counted each byte of a UUID as a rider. After the upgrade, the records with that UUID go, but the others of the trace stay.

The ninth value replaces all values of a link row by one marker. Counting the stored records again cannot tell this trace from a job of which all other riders have been erased, dropped or expired, and that job would lose its summaries. `TestTraceThatAnEarlierMatcherHasSharedIsCountedAgain` is the expected failure; it has the merge of the owners, and not the upgrade.

**Data of unreleased builds.** Version 3 of the matcher serves all builds since 7554404, so replacing one of those starts no scan. The check kept 11 records with forms that 36f4ac4 had not indexed, and a rerun with a rule change before the erasure kept the same. The upgrade from 7554404 removed them all. `TestErasureFindsAFormThatAnUnreleasedMatcherMissed` is the expected failure.
