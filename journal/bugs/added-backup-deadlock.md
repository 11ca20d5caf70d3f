# Adding a backup left every node joining

**Found by** the independent check of the changes to recovery. The fix of a restore that served before its link tombstones caused it.

**Symptom.** After the documented procedure with a backup that has a link tombstone, every node answered 503 until another restart.

**Cause.** Nodes wait for the queue of restored links before they start their partitions. The discovery loop empties that queue, but had entered a pass, which waits for those partitions.

**Fix.** A step of the loop is cancelled as soon as the queue has links. Checking the queue once more before the pass was rejected, because a restore can fill it during the pass.

**Tests.** `TestQueuedLinksAreAppendedWhileAPassIsBlocked`. `TestNodesStartAfterABackupAddsLinkTombstones` runs the procedure, but passed without the fix too: in virtual time the restore wins the race.

**Cost.** One read of the queue for each change of the ledger, and a repeated pass after a restore.
