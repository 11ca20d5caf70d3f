# A value pattern doubled at each merge of rules

**How it showed.** An independent tester (a model) found it on real processes. After an added backup or a recovery, a widened pattern exceeded 1,024 bytes. No node joined, or the only controller stopped at each start.

**Cause.** The merge extended the rules twice for each rule change, and a pattern that contained the current one was nested whole.

**Fix.** `Rules.Merge` splits a pattern into the alternatives that were joined, and adds the missing ones. It cannot fail: it omits what contradicts, and leaves `.+` if the alternatives are too long, because omitting one would make real IDs nobody. Requests and configuration files are reduced the same way. Logged commands must replay as they applied, so the merge follows the cluster version in the registry.

**Test.** `TestMergeOfRulesIsIdempotentAndLosesNoValue` draws diverging histories. `TestAddedBackupKeepsAWidenedPattern` restores two backups.

**Below cluster version 3.** The old merge stays, and an independent tester (a model) showed that it still ended each data node after a recovery, so that the upgrade could not be finalized either. The leader now proposes the missing alternatives of a key in one rule change of the offer and none in the others, which every release applies alike. `TestAdoptionBelowClusterVersion3KeepsAWidenedPattern` covers it.

**Cost.** Below version 3, an offer with a new alternative doubles the pattern once, which fails for one of about 500 bytes. An added backup still doubles it at each rule change, and is refused at the limit: finalize the upgrade first. No offer avoids the doubling, because the old merge extends twice whatever it is given. An ordinary rule change before the merge would, but the open erasures would then not wait for its backfill, which only a merge that changes the rules requires. That was not built.
