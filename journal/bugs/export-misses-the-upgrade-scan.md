# An export kept the records that the upgrade scan had linked

**How it showed.** An independent tester (a model) found it on real processes. Release 0.4.0 stored logs with their trace ID in an attribute, and their riders were erased after the finalization. Queries had none of the 30 linked records after `completed`. An export from before the upgrade, and each one that was created during its scan, still served all 30.

**Cause.** The scan moves stored records into their traces, and link tombstones name those. An export has its own copy of each row, under the former ID.

**Fix.** An export that starts after the upgrade resolves the ID of each row that it reads, before it looks up the owners. It checks a moved row against the link tombstones that the store could not apply. An earlier export with a row that would move fails, as after other changes of the matcher: its files and its recorded downloads have the former IDs.

**Test.** `TestErasureDuringTheUpgradeScanFollowsResolvedTraces` and `TestLinkTombstoneOutlastsTheUpgradeScan`, which fail without either part.

**Cost.** Those earlier exports must be created again. In an upgraded cluster an export searches each row without a trace for one. Not measured.

**What is left.** The owner lookup of an export does not see the values in segments that the scan has not reached. So the export can omit the unnamed records of an erased rider's trace that only those values share or veto, as it did before this fix. `TestExportDuringTheUpgradeScanKeepsASharedTrace` is an expected failure.
