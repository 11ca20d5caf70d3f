# A lookup trusted an erasure under a merged exempt key

**Found by** the independent check of edge cases.

**Symptom.** After the exempt `driver.id` was merged into `user.id`, the lookup said erased while `eq` returned records that mention the value without a key.

**Cause.** The lookup accepted the digest under any merged key. An exempt key has no tombstone for the value alone.

**Fix.** `ListSufficientDigests` lists only the digests that remove all that a new erasure would. The lookup and the check for earlier erasures use it. The missing tombstone cannot be added, because the ledger has no value.

**Test.** `TestErasureUnderAMergedExemptKeyIsNotSufficient`.

**Cost.** Such a subject counts as not erased until it is filed again.
