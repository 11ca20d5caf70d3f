# A merge of two ledgers disabled the tombstones of a merged key

**Found by** the independent check of the operator's tools.

**Symptom.** `customer.id=48213007` is erased, and the key later becomes an alias of `user.id`. After that backup was added to an older ledger, or after a controller recovery whose survivor knew only the alias, the replay was stored and the lookup said `is_erased: false`.

**Cause.** A tombstone is a digest under its key, and a former key is probed only while it has a `KeyRule`. `Rules.Extend` adds none for a name that already resolves as an alias.

**Fix.** A merge from another ledger first calls `Rules.AdoptKeys`, which gives each key of that ledger a `KeyRule`. New aliases stay with the key that declared them. Before, they moved to the merged key, so the retry of a request under such an alias got 409. `Extend` could not be changed: old logs replay it, and an operator who names an alias as `key` must not create a key.

**Test.** `TestAddedBackupKeepsTheTombstonesOfAMergedKey`, `TestAdoptedTombstoneMatchesUnderAKeyThatIsNowAnAlias`, and `TestAdoptedKeysAreProbedUnderTheirNames` on 2,000 random pairs of rules.

**Cost.** The former key starts a backfill. By reading, a request that was filed under the name while it was only an alias gets 409 if it is repeated after the merge; its erasure stays in force. A ledger that has already lost a key is not repaired.
