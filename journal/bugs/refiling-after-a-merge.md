# Filing a file again after a merge of keys filed nothing

**Found by** the independent check of clients and connectors.

**Symptom.** An exempt key became an alias, after which the manual says to file its erasures again. The same file reported `Completed: 1`, and a matching record stayed.

**Cause.** The idempotency key of a row follows from its subjects and reference. Its replay was accepted although the first erasure no longer covered the row.

**Fix.** Each replayed row with a derived key is looked up. If its erasure is not listed for every subject, it is filed under a key that follows from the ID of that erasure, so a third run finds the second.

**Rejected.** The rule version in the key: each rule change would make every row new. Testing only whether the subjects are erased: a third run would report the first erasure as completed while the second is open.

**Test.** `TestFileIsFiledAgainOnceAfterItsExemptKeyBecomesAnAlias`. The reproduction now leaves no record.

**Cost.** One lookup for each 1,000 replayed subjects. A subject with 100 or more erasures counts as covered. A key that the user has chosen still replays.
