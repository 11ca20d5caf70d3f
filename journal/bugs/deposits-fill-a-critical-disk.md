# Deposits still fill a disk that is already critical

**Found by** an independent tester (a model), in the check of [the wait for space](../decisions/erasures-wait-for-space.md). **It is open.**

**Symptom.** Three nodes with the roles controller and collector had 50 MiB left of a reserve of 256 MiB, and storage was down. An erasure of 40 riders with 120,000 traces took the disks to 0 bytes within seconds, with and without a rule change. After space was added it completed, with the right count, and `inspect` found nothing. From 150 MiB, 300,000 traces left 68 MiB.

**Cause.** The limit of 16 MiB is that of each node and of the ledger. Three spills deposit at once, and the control log and database held 56 MiB. Builds and transfers are outside the limit. A large erasure stops at a quarter of the reserve, so it can leave a disk in that state for the next one.

**Tried.** A limit of 256 KiB on a critical disk (af189ede, reverted). The sweeps then left 42 MiB, and the storage nodes could join. But 18 MiB more went 15 s later, presumably to builds, and the rest once the transfers began. A fix has to bound those without stopping them, because they free the space.

**Test.** `TestTransferKeepsTheLimitOfDerivedLinks`, an expected failure.
