# Review of the checks for surviving copies

By an independent tester (a model) that wrote none of them. The question: is each as strict as its promise?

| Check | Result |
|---|---|
| Every frame and spill counts as a copy | Yes in a lost log. **No** in a range of lost storage, where [the system fails too](../bugs/lost-storage-ignores-log-files.md). |
| A surviving shard counts as a copy | It did not in a lost log. It does now. |
| The loser of a 409 stays absent | Seeds ignored the 409 after any attempt with an unknown outcome, which is the case that a resend can get wrong. A 409 before the first recovery now counts, unless a later attempt can have taken the ID. |
| `checkSurvivingRecords` | Stricter than before. For a partly lost batch it requires one later read, not all of them. |
| `needsResend` | It matches the manual: a new position, readable after the repair. It also excuses the reads of that batch before the loss. |
| Lost link shards | Stricter for erasures. For a retry it is unchanged, and **laxer than the manual**, which excuses only the traces of the lost shard. |
| The last 100 ms of a restore | Stricter: only entries above the stored commit, as the manual states. It reads only partition 0. |
| `lost-seed` | As strict. A drain now creates the fourth voter, and the assertion is unchanged. |
| `last-copy-*` | Stricter: exact counts in place of a reported loss. |
| `erasure-before-a-resend-on-full-disks` | Stricter. It skips the unrelated erasure if the commit was stored, which its seed did not do in our run. |

With the two stricter checks, 16 seeds of each of 5 scenarios with lost disks and 16 random seeds pass. Only 8 recoveries occurred in 80 random seeds, so the scenarios carry these checks.
