# Paging across an unwitnessed rollback repeats or skips records

**Open.** No fix has been tried, and it has not been shown on real processes.

**Found by** the simulation's history checker: `duplicate_record` in 1 of 150 runs of `rollback-behind-one-storage-replica`.

**How it showed.** The first page of a search ended with a record at offset 124. A restored log that no node witnessed then elected a leader without that batch, and the client's retry stored it at offset 74. The second page began with the same record. Each page was right, and storage held the record once.

**Cause.** A cursor orders records of equal time by their log position, and does not name the history of that position. A batch of the lost history gets another offset when it is retried or resent, so its records with exactly the cursor's time can move to the other side of the cursor.

**Possible fix.** Put the term tag of the position into the cursor, and refuse a cursor whose tag the log does not have. Scan results carry no tags, and the log forgets the terms that storage has passed, so this changes the cursor, the scan protocol and what a partition keeps.

**Tests.** `TestRegressions/known-issue-paging-across-a-rollback` showed a skipped record in 8 of 8 runs. In the other scenarios with an unwitnessed rollback, `extractPagingDuplicates` reports one repetition as this known issue, if the search spans the rollback and the record is of the lost history. Any other duplicate fails them, also one within a page.
