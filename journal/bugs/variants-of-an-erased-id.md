# A rider's own ID with a suffix kept their record

**Found by** the independent check of the clients.

**Symptom.** `user:48213007_profile` and `/users/48213007-ada-lovelace` stayed in a trace that names 48213007. By the same cause, so did `user_id=user_48213007`, and `user_id=731,732,733` in a trace of 731.

**Cause.** Each is a certain value, and so counted as another rider.

| Option | Verdict |
|---|---|
| Match the ID within the value | It can be [someone else's](id-joined-to-its-owner.md), whose records would go in every trace. |
| Make such values uncertain | A second rider's cache key would go with a pooled trip. |
| Ignore the value only for a link of the erasure that has that ID | Chosen. Two people with those two IDs would have to share a trace. |

**Fix.** If a record is kept from a link, it is matched once more with the subjects of that erasure. Stored digests and link rows are unchanged.

**Cost.** That second scan. Dry runs, resources, exports and pending markers needed [further fixes](variants-beyond-stored-records.md).

**Tests.** `TestVariantOfTheErasedIDKeepsNoRecordOfItsTrace`, `TestErasureRemovesTheVariantsOfAnIDOnlyInItsTraces`.
