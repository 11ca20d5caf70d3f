# A late link during the upgrade scan made an earlier link look redundant

**Found by** an independent tester (a model), who reviewed [the range](../decisions/late-links-during-the-upgrade-scan.md) of that search, and showed it on real processes.

**How it showed.** A trace had unnamed records, and within one `link_horizon` a dropped record that named a rider. That rider was erased during the scan of the upgrade, and then a late link named them in the same trace, over one horizon after the unnamed records. Those stayed after the completion. Without the late link they were removed, and also if it came so soon that [the deferred link hid it](deferred-link-settles-a-late-link.md).

**Cause.** The tombstone of the late link starts one horizon before it. The deferred link became a derived link, which is dropped if its trace has a tombstone of the same erasure for the round of its naming record, or any if it has no round. That assumed that a tombstone covers all earlier records of its trace. A retained link was dropped under the same assumption.

**Fix.** Such a tombstone has the flag *omits earlier rounds*, and makes neither kind of link redundant. The alternative, to distrust every tombstone of a pending marker in an upgraded cluster, would repeat the search for each copy of a record until the old data expires. It was not built.

**Test.** `TestLateLinkDuringTheUpgradeScanCoversNoEarlierLink`.

**Cost.** One unused bit of a link tombstone, set only from cluster version 3. A trace with a late link during the scan can get one more tombstone for each copy of its naming records.
