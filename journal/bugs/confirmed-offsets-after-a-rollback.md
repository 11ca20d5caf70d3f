# A query could return a linked record at an offset that a rollback used again

**Found by** an independent tester (a model), by reading. A unit test reproduces it; no run of real processes has.

**Symptom.** A query that was in progress while a late link was committed counted the records of that trace: 600 spans in place of 598.

**Cause.** A node that scans has the ledger head read again only for rows above the offset that an earlier read has confirmed (I9). It kept one such offset for each partition, which only rose. After a rollback, a storage replica is truncated and stores other batches at the same offsets, which then counted as confirmed. A replica that was deleted and created again had the same effect.

**Fix.** Each store has a history ID, which is new after a truncation or an open. A confirmed offset holds only for snapshots with that ID, and the spill and the storage replica of a node each have their own.

**Test.** `TestQueryInProgressIsMaskedAtOffsetsThatARollbackUsesAgain`.

**Cost.** One more shared read of the ledger head when a node with both copies scans rows in its storage replica that it had confirmed in its spill.
