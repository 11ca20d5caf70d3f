# A retry is stored twice if two logs are lost while its slot moves

**Found by** the independent check of the core (`moving_slot_loses_kept_tail`). **Open.**

**Symptom.** Two log disks were destroyed during `add-partitions`. After `recover`, up to 9 retries of the last batches of the surviving log were stored again.

**Cause**, from reading. A partition trusts an imported idempotency record above the applied offset of the seed only if the slot still belonged to the recovered partition. That excludes a moving slot.

**Why the slot cannot simply be added.** A move copies most records before it seals the slot. So the new partition can have records of the lost leader whose batches the seed lacks, and would confirm retries that nobody has stored. A bound at the end of the seed is not enough, because its last entries may have been overwritten. A duplicate is the lesser error.

**A fix** must log, for each import, the recovery count of its source, revoke the earlier copies, and pass that on in later moves. It was not attempted.

**Test.** `TestKeptTailOfASlotThatMovedDuringTheRecoveryIsAReplay` is the expected failure. It checks the decision on a constructed map, and runs no cluster.
