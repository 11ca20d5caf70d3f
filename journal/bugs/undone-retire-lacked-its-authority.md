# The undo of a retirement left `ca.pem` without the served authority

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `secret retire` and `tombline init`, the documented undo made the nodes serve the old authority again. Every command failed with "certificate signed by unknown authority".

**Cause.** A step saved the secret and the token for its undo, but not `ca.pem`.

**Fix.** Each step saves `ca.pem` too.

**Test.** `TestUndoOfRetireRestoresTheOldAuthority` found no such file.

**Cost.** None.
