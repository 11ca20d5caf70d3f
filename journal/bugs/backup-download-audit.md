# A downloaded backup left no audit event

**Found by** the independent check of the operator's tools.

**Cause.** Only the confirmation wrote the event, and the client decides whether to send that.

**Fix.** The controller commits `ledger.export` before the first byte. New confirmations add no second event.

**Test.** `TestAddedErasureKeepsItsExemptionsStatusDropsAndDownloads`.

**Cost.** One commit for each export, and a new command.
