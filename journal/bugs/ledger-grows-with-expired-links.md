# The ledger grew for ever while an erased person sent

**Found by** a review of the code, as a lead of 0.4.0: about 8 MB a day for one late link a second.

**Cause.** An expiry deleted the link tombstones, but each of their commands had also left an empty delta, and each advance of the completed stamp a completion.

**Fix.** From cluster version 3, an expiry merges the adjacent empty deltas below the oldest link batch. It deletes each completion in such a range that follows one with the same rules, because no erasure cites it. Gaps keep their bounds.

Two things compared deltas byte for byte:

- A restore took another bound for a fork. Below the compacted sequence of either copy, an empty delta now counts as shared if the ledger has only empty deltas there.
- `ledger export` refuses to replace a file whose history digest the ledger lacks. That of an older backup cannot be computed after a compaction, so the audit event of its export then decides alone. It was required before too, and is committed after everything in that backup.

**Options that lost.** A new digest without empty deltas would still need this rule for existing backups. Not writing the completion: a later restore can add an erasure that needs some completion at or above it, so the newest always stays. The first version stopped at the last expired link. It left the entries of the expiries themselves until the next expiry, and the test failed in 2 of 5 runs.

**Cost.** The field `compacted_through`. An expiry visits up to 4,096 deltas, also of the backlog of an earlier release.

**Tests.** `TestLedgerForgetsTheExpiredLinksOfAnErasedSender`: 10 expired links added 728 bytes to the backup. `TestCompactionOfEitherCopyIsNoFork`.
