# A repeated erasure completed before a late link that preceded it

d1b40abb made a pass skip the queued markers of erasures outside its range, because resolving a million of them again had stalled every erasure. But a marker has the number of the *first* erasure of its subject. If the rider was filed again after the 200 of a late link, the second erasure skipped that marker and completed while the linked record was still on disk, for as long as the search lagged. No read returned the record. A review of that commit found it, with a delayed search on real processes.

| Option | Result |
|---|---|
| Keep the markers of each earlier erasure of a subject in the range | Not built. It has to follow merged keys and rule changes, and an omission is again an early completion. |
| **A pass with erasures ends only when the queue has removed every entry that it skipped** | Built. The same markers have their tombstones at the end of the pass as before d1b40abb, and each is still searched once. An erasure takes at least as long as the queue, which the pass overlaps. |

If the queue removes nothing for 20 s, the pass is repeated without skipping. It then resolves the markers, or names the copy that blocks them. `TestRefiledErasureCompletesOnlyAfterTheLateLinksBeforeIt` failed before.
