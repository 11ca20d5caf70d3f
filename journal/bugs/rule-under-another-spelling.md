# A rule under another spelling created a second key

**Found by** the independent check of filing.

**Symptom.** `--alias device_id=idfv` added a key `device_id` beside `device.id`. Erasures of `device.id` missed `idfv`.

**Cause.** Matching and filing compare the words of keys, and `Extend` compares their bytes. `other_party_keys` had the same fault.

**Fix.** `ResolveSpellings` rewrites an addition before it is proposed, since `Extend` must keep its result for old logs. The command names the rule version that it was resolved against, so two concurrent spellings of a new key cannot both enter. An alias that spells another key is refused, because a merge is permanent. Existing duplicates stay until an operator merges them.

**Tests.** `TestResolveSpellings`, `TestRuleChangeAppliesOnEveryNodeAtItsAnswer`.

**Cost.** One more read for a rule change, and an optional field.
