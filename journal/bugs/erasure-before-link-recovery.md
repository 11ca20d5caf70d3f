# An erasure destroyed the last evidence of a damaged link

**Found by** the simulation, in 1 of 400 seeds of [a salvage](link-rows-of-a-salvage.md). The manual stated the case of a lost link shard as a limit.

**Symptom.** Every copy of a link page is damaged, and a rider is erased before `recover`. The erasure completes after the recovery, and the rider's linked records stay. So do they after the loss of a whole link shard.

**Cause.** Discovery does wait for the recovery, but the scrub does not. It removes the naming record, which was the only other evidence of the link.

| Option | Result |
|---|---|
| Scrubs wait for discovery | Merges, transfers and rounds also remove erased rows, so all would stop with it. Not built. |
| A store derives the link while it knows of damage or of unreachable link shards | The first attempt. Damage is latent: the erasure's own discovery is the first to read the page, possibly on another node, and races with the scrub. |
| **A store always derives the link, and decides after the discovery** | Built, on the queue of [derived links](../decisions/linked-since.md). |

**Fix.** Storage replicas and shards make the link of each naming record durable before they remove it. Once discovery has passed the erasure, which takes the recovery, they discard the links that have a tombstone. A regrouped link is discarded too, unless its window or one of the next horizon has lost links: otherwise each old trace would get a needless tombstone. The controller leader settles the rest before the store acknowledges.

**What remains.** A link whose naming record was dropped or is lost too has no evidence left. `links_lost_at` states that, and the simulation keeps its exemption, although 100 seeds of the salvage passed without it. Spills [derive links too](single-copy-of-a-derived-link.md).

**Cost.** A sweep decodes the whole rows that it removes, and syncs one more file before its redo log. Each store that held the rider makes two calls to the controllers, and acknowledges only after the discovery. Three nodes on a shared machine with 480,000 spans of 40,000 riders, three alternating runs:

| | Before | After |
|---|---|---|
| One erasure, median | 0.6 s | 0.6 s |
| 10,000 erasures at once | 3.0, 2.2, 2.4 s | 3.4, 3.4, 3.2 s |
| Their CPU time | 3.4, 3.1, 3.0 s | 4.0, 4.1, 4.1 s |

**Tests.** `TestErasureBeforeRecoveryOfLinkPagesRemovesLinkedRecords` fails on real processes without the fix, for storage replicas and for link shards. `TestSalvageKeepsTheLinksOfAnOpenErasure` and `TestRegressions/lost-link-shards` were expected failures. `TestSalvageKeepsTheLinksOfDroppedRecords` is that of the remainder.
