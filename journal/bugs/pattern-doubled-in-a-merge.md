# A value pattern doubled at each merge of rules

**How it showed.** An independent tester (a model) found it on real processes. After an added backup or a recovery, a widened pattern exceeded 1,024 bytes. No node joined, or the only controller stopped at each start.

**Cause.** The merge extended the rules twice for each rule change, and a pattern that contained the current one was nested whole.

**Fix.** `Rules.Merge` splits a pattern into the alternatives that were joined, and adds the missing ones. It cannot fail: it omits what contradicts, and leaves `.+` if the alternatives are too long, because omitting one would make real IDs nobody. Requests and configuration files are reduced the same way. Logged commands must replay as they applied, so the merge follows the cluster version in the registry.

**Test.** `TestMergeOfRulesIsIdempotentAndLosesNoValue` draws diverging histories. `TestAddedBackupKeepsAWidenedPattern` restores two backups.

**Cost.** A cluster below version 3 keeps the old merge.
