# A retry was stored twice although its idempotency record had survived

**Found by** reading the code for [the retry after a log recovery](../decisions/losses-beyond-two-disks.md#a-retry-after-a-log-recovery).

**Symptom.** The surviving follower had a batch, but had not stored that it was committed. The recovery committed it, and its retry was stored again.

**Cause.** Every idempotency record above the applied offset of the seed counted as absent, because storage may have taken those offsets from another log.

**Fix.** If neither storage nor the frontier is beyond that offset, storage takes the tail from the seed. The map records that in `kept_tails`, and those records stay valid. One that a slot move has imported stays invalid, since it may come from a lost log.

**Test.** The scenario `retry-of-the-tail-of-a-seed`.

**Cost.** One field in the map. A batch that only storage has kept is still stored twice.
