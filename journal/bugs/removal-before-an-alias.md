# A record that was removed before its alias leaves no link

**Found by** the independent check of the operator's tools.

**Symptom.** A job named 9 riders with distinctive IDs under a key that was no alias yet. One was erased, the alias was added, and the erasure of a second removed the summary. The first rider's own trace kept its linked records.

**Cause.** The first erasure matched without a key, which links nothing, and removed the only record with that key.

**Why it is open.** After that erasure, no disk may hold the record, so nothing tells `rider_ref=ID` from `invited_by=ID`. Keeping a link for every such mention would erase the trace of the invited rider at the next rule change. Keeping the text around each mention would keep a part of an erased record, and still miss later markers. The receipt's `linked_since` and [the manual](../../docs/reference/linked-records.md) exclude these records.

**Test.** `TestRecordRemovedBeforeItsAliasLinksAndSharesItsTrace` is the expected failure.
