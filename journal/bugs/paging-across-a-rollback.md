# Paging across an unwitnessed rollback repeated or skipped records

**Found by** the simulation's history checker: `duplicate_record` in 1 of 150 runs of `rollback-behind-one-storage-replica`.

**How it showed.** The first page of a search ended with a record at offset 124. A restored log that no node witnessed then elected a leader without that batch, and the client's retry stored it at offset 74. The second page began with the same record. The check was first given an exemption for this, with no attempt at a fix. That exemption is gone. On real processes, two pages had 307 of 310 records, 10 of them twice; now the second gets a 409.

**Cause.** A cursor orders records of equal time by their log position, and did not name the history of that position. A record changes its side of a cursor only if both are of the lost history: any other cursor precedes both offsets of the record, or differs in time or partition.

**Fix.** A search gets the Raft terms of each partition above its frontier with the rows, and the cursor holds the term of its position. Two histories [have different terms](elections-after-a-rollback.md). A page answers 409 if its copy has another term there. If the copy ends before the cursor in a lower term, it may only lag, and the answer is 503.

A first version refused a valid cursor in 1 of 8 seeds of `spills-of-damaged-logs-beside-a-seed`, and a second in 2 of 17 runs. Both assumed that the term of a recovery starts at a recovered offset. It starts at the end of the seed, where storage has batches of the lost log. Offsets before a recovery now have no term.

| Rejected, by reasoning | Why |
|---|---|
| Ask the leader for the term | The rows can come from the old history and the answer from the new one. Paging would also need a leader |
| Count the detected rollbacks | A client's retry moves a record before any node has detected one |
| Look for the row of the cursor | It may be erased or expired, and such a cursor must work |

**Cost.** A cursor grows by up to 16 bytes, and the answer of a scan by about 50 bytes for each partition and recent term. Just after an election, a page can get a 503 from a replica that lags behind its cursor. A cursor is not checked if it is of an earlier release, if the log has forgotten its term, which takes 16 later elections, or after `recover`.

**Tests.** `TestCursorIsRefusedOnlyInAnotherHistory`, `TestCursorBeyondACopyWaitsOnlyForAnotherTerm`, and the scenario `paging-across-a-rollback`, whose earlier form showed a skipped record in 8 of 8 runs.
