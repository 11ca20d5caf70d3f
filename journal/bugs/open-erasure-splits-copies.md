# A rule change during an erasure left two different copies

**Found by** the independent check of the changes, before any release.

**Symptom.** One storage node removed the linked spans of an erased address while the other was down. After an upgrade or a merge of keys, the second kept them. They returned whenever it answered.

**Cause.** Protection was computed with the current rules, and [a `user.id` now protects under every key](second-key-erases-other-riders.md). An alias or another party's key could already do the same in 7554404.

**Fix.** A tombstone or link tombstone above the stamp of a file judges its rows under the rules of its own sequence. Before the upgrade that excludes `user.id` under other keys. A later arrival has the current rules for its key and for other parties, because a 200 for `other_party_keys` must stop the drops.

Using the earlier rules for every check was rejected. A record that a new rule had saved at ingest would be removed at the next rewrite of its file.

**What remains.** The old matcher is gone. An erasure that is in mid-scrub at the upgrade can still leave one copy of a record that only the old matcher removed, such as one with `process.user.id`. Those records are not the erased person's. The upgrade steps say to let open erasures complete first.

**Tests.** `TestErasureLinksAStoredRowUnderTheRulesOfItsSequence`, `TestLaterRuleChangeKeepsNoRowFromALinkOfAnotherKey`.

**Cost.** A rule that protects a record no longer saves it from an erasure that was filed earlier and has not reached it yet. Such a row is scanned twice.
