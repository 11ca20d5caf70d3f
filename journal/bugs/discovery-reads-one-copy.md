# Linked records stayed where copies differed

**Found by** the simulation: [five bugs](../decisions/simulation.md#copies-that-discovery-does-not-read) made storage replicas differ. Each was fixed, but the assumption remained.

**Symptom.** A link is only in a copy that discovery does not read. The erasure completes, and the linked records stay.

**Cause.** Discovery reads one copy for all. A subject link left a pending marker in the other copy, but the completion did not wait for it, and later searches read the first copy again.

**Fix.** Each copy checks the result of discovery against its own rows. It [derives the link](erasure-before-link-recovery.md) of each naming record that it removes, and of each link row in which a subject link leaves a marker. It acknowledges only once those traces have link tombstones.

Reading every copy was rejected on paper again. A node that is down would stop all link tombstones, and with them the end of each read barrier.

**Cost.** That of derived links.

**Tests.** `TestCopySettlesTheLinksThatDiscoveryHasNotRead`. It was not reproduced on real processes.
