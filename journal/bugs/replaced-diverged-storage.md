# A replaced storage replica was deleted with the last copy of a lost history

**Found by** the independent check of the changes.

**Symptom.** A node with a log and a storage replica was restored without a witness. The intact node returned seconds after its storage replica had been replaced, and deleted it: 11 acknowledged batches were gone, with the health `safe`.

**Cause.** Only a running storage replica [compared its history](storage-of-a-lost-history.md), and a diverged log had begun to rely on that.

**Fix.** A released storage replica polls the leader before its files are deleted, and resends what differs. Three other ways to delete uncompared segments are closed too: a replica drops nothing at the frontier before its first poll, a diverged log with term tags no longer quarantines its node, and a diverged controller waits for its storage replicas before it does. Those three come from reading and have no test of their own.

**Test.** The scenario `rollback-behind-a-replaced-storage-copy`.

**Cost.** Deleting a storage replica, and the first drop after a restart, need a partition leader.
