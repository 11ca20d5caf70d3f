# Read errors of 4 s reset the state of every running controller

**Found by** the independent check of the changes.

**Symptom.** Reads of the control state failed with `EIO` on three controllers while an erasure was filed. All discarded their intact states, and waited for each other.

**Cause.** The [retries at the start](read-error-at-start-resets-databases.md) ended once the database was open. After that one failed read was damage. A replica that cannot apply a command or start resets without a check of the other copies, and all apply the same command.

**Fix.** An open database repeats a failed read for a minute. Once an error has outlasted that, later ones fail at once.

**Longer errors** still reset every controller at first. Now a read error causes a reset only once the log or another node can supply the content. Otherwise the node restarts on the same files. A leader hands over at its first failed read, which ends the stall described below.

**Result.** The reproduction holds, with two failed reads on each node.

**Tests.** `TestReadErrorOfAnOpenDatabaseIsDamageOnlyIfItLasts`. `TestReadErrorsOfOverAMinuteResetNothing` covers longer errors on three controllers.

**Cost.** A bad sector blocks its reader, and a shutdown, for a minute before the repair starts. On the controller leader, which does not step down meanwhile, that stopped all reads and erasure requests for 41 to 57 s in an independent check. The fix stays, because the bug discarded the ledger.
