# A filing during the upgrade scan erased another rider's trace

**Found by** an independent tester (a model), as the remainder of [an earlier bug](erasure-during-the-upgrade-scan.md).

**How it showed.** Release 0.4.0 stored a mention of one rider, an address, and the identity of another rider in a log whose trace ID is only in text. An erasure of the first that was filed during the scan removed the address. A job whose other riders were in such logs lost its summary.

**Cause.** The stored owner and the link row decided at once, and the search took the unscanned values for absent.

**Fix.** The search [defers](../decisions/deferred-links.md) such a trace until the scan has ended. That entry has the cost. On three processes with data of 0.4.0 and a filing right after the finalization, all 60 records that had to stay were erased before the fix, and none with it. The rider's 30 addresses went in both (one run each).

**Tests.** `TestIdentityInATextTraceVetoesAStoredLink` was the expected failure. `TestStoredLinksWaitForTheUpgradeScan` adds jobs and dropped naming records, and `TestStoredOwnersWithoutLinkRowsWaitForTheUpgradeScan` expired link rows. `TestLinkTombstoneOutlastsTheUpgradeScan` now takes the deferred path, so `TestLinkTombstoneOfALateLinkOutlastsTheUpgradeScan` checks that no link tombstone expires.
