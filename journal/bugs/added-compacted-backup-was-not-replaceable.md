# `ledger export` refused to replace a compacted backup that had been added

**Found by** an independent tester (a model), in [the compaction of the ledger](ledger-grows-with-expired-links.md) before its release.

**Symptom.** All disks were rolled back to before the first expiry of a link, and a backup from just after it was added. `ledger export` then refused to replace that file and asked to add it, until the cluster compacted its own ledger. This happened in 2 of 5 runs, depending on how far the backup was compacted. No erasure was lost.

**Cause.** The merged deltas of the backup counted as shared, so no fork recorded its digest. The ledger kept its own unmerged deltas, which have another digest, and was marked as compacted only if it adopted a merged one.

**Fix.** A delta that is shared only by the rule for compaction marks the ledger too, with a `compacted_through` of 1. It costs nothing.

**Test.** The case "compacted backup" of `TestCompactionOfEitherCopyIsNoFork`.
