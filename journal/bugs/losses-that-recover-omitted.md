# Two losses that `recover` did not state

**Overwritten entries.** A replica discards its `overwritten` file at a log recovery, because "the recovery reports its own loss". But the reported offset was the last one that the seed had applied, and an overwritten entry is below that. Resending the file into the recovered log would need the terms of a lost history, which is one more repair mechanism for a rollback plus a lost quorum. Instead each replica reports its lowest overwritten offset, and `may_be_lost_after_offset` goes below it. The offset in the cluster map stays, because it decides which idempotency records are valid. A replica whose log cannot be opened reports none.

**Deduplication after the loss of all logs.** The description said that the retry of "an old batch" is stored again. Seven hours is only the upper bound: a rebuilt storage replica has less. Each storage replica now reports where its outcomes start, and the description names that offset. Finding damage inside an outcome file takes a read of up to 16,384 files, so a replica does that only after 10 s without a leader, when a recovery may follow (`TestDamagedOutcomesRaiseTheFirstOffset`). An earlier `recover` still omits it.

**Tests.** `TestRecoveryReportsTheOverwrittenEntriesThatItsSeedDiscards`; the scenarios `retry-after-the-loss-of-all-logs` and `retry-after-the-loss-of-all-outcomes` check the statement in both directions.
