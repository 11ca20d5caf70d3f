# A later rule brought back a record with an affixed ID

**Found by** the independent check of the changes.

**How it showed.** An erasure removed a linked record with `user.id=user_48213007` and a `driver.id`, which then became another party's key. A storage node that had been down kept its copy. Since [a change to restoration](restoration-beside-an-erased-rider.md), a retry after a lost shard stored it again too.

**Cause.** Under the rules of the erasure, the affixed ID seemed to keep the record. The check that discounts such IDs used only the current rules, under which the driver kept it.

**Fix.** For a stored record, that check also uses the rules of the erasure.

**Cost.** One more scan of a kept record in an erased trace, if the rules have changed since.

**Test.** `TestLaterRuleKeepsNoStoredRowWithAVariant`.
