# One failed read at the start reset an intact database

**Found by** the independent check of the changes.

**How it showed.** One read of the manifest failed with `EIO` on each of three starting nodes, as on shared storage. All discarded their idempotency records or control states, and none could refill them.

**Cause.** `EIO` counts as an unreadable sector, and a database that did not open was reset at once.

**Fix.** After such an error the node tries again for a minute. Exiting instead would never repair a real bad sector.

**Cost.** A node with such a sector starts a minute later. Errors that last longer on every node, and spare its other files, still reset the databases.

**Test.** `TestTransientReadErrorAtOpenResetsNothing`. The test of a lasting error now runs on a virtual clock.
