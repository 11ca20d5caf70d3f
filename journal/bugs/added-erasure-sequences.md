# An added erasure was missing from lists, drops and its receipt

**Found by** the independent check of the operator's tools.

**Symptom.** An erasure from a forked backup was absent from the blocked list and both alerts, reported 0 drops, and had a receipt without a download of its rider.

**Cause.** It keeps its old sequence, while its tombstones take a new one. Four readers used the wrong one of the two.

**Fix.** The state records the range of such erasures until they are completed, and the scan for open ones starts there. Drops are read under the sequence of the tombstones. A receipt that this cluster completes lists the downloads until that sequence, and matches of running downloads are recorded under it. Chunks that an earlier release added lack the new flag, so their receipts keep their bytes.

**Test.** `TestAddedErasureKeepsItsExemptionsStatusDropsAndDownloads`.

**Cost.** Two optional fields. While such an erasure is open, the blocked list scans from its sequence.
