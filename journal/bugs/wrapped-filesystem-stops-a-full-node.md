# A full disk stopped the node after its filesystem got another wrapper

**Found by** `TestFullDiskAcknowledgesNothingAndHeals`, before any release had the bug.

**Symptom.** All nodes exited with `pebble: fatal commit error` when their disks filled.

**Cause.** A database waits for space only on the real filesystem, which it recognized by one call of `Unwrap`. The monitor of hung writes added a second wrapper.

**Fix.** It compares `vfs.Root`.

**Test.** That one, and `TestDatabaseWaitsForSpaceBehindSeveralWrappers`, which runs without `-slow` and without a tmpfs.

**Cost.** None.
