# An export kept the records that the upgrade scan had linked

**How it showed.** An independent tester (a model) found it on real processes. Release 0.4.0 stored logs with their trace ID in an attribute, and their riders were erased after the finalization. Queries had none of the 30 linked records after `completed`. An export from before the upgrade, and each one that was created during its scan, still served all 30.

**Cause.** The scan moves stored records into their traces, and link tombstones name those. An export has its own copy of each row, under the former ID.

**Fix.** An export that starts after the upgrade resolves the ID of each row that it reads, before it looks up the owners. It checks a moved row against the link tombstones that the store could not apply. An earlier export with a row that would move fails, as after other changes of the matcher: its files and its recorded downloads have the former IDs.

**Test.** `TestErasureDuringTheUpgradeScanFollowsResolvedTraces` and `TestLinkTombstoneOutlastsTheUpgradeScan`, which fail without either part.

**Cost.** Those earlier exports must be created again. In an upgraded cluster an export searches each row without a trace for one. Not measured.

## The owners of an export during the scan

The owner lookup of an export does not see the values in segments that the scan has not reached. That had three effects. The first was known, and the others came from reading the code for its fix.

| Effect | Fix |
|---|---|
| A derived link or a scanned record gave a row an owner, although unscanned values share or veto its trace. The erasure removed the row, which queries keep. | A lookup that meets an unscanned segment keeps only the owners of link rows and of the row itself. The others reach the export as link tombstones, whose search waits for the scan. |
| A row lacked the owner that only an unscanned record names. Once that record had expired, the export served the row after `completed`. | Such an export fails before retention can remove a record within one `link_horizon` of its rows. |
| A receipt omitted the download of that row. | Later receipts list the download as unchecked. |

**Rejected, by reading.**
- A lookup that waits for the scan. No export of spans or logs would end for up to days.
- Failing by the oldest window of the cluster, as after a rule change. A cluster at its retention would fail every export during the scan.
- Omitting only the owners of derived links. It would pass the first test, and not cover a naming record that is scanned before the values that share its trace.

**Tests.** `TestExportDuringTheUpgradeScanKeepsASharedTrace` had 11 of 13 records. In `TestExportDuringTheUpgradeScanEndsWithTheRecordsThatLinkIt`, the receipt lacked the export, which was ready with the address.

**Cost.** During the scan, an export of the oldest 13 hours of a full retention fails, and each download of rows with trace IDs stays in `unchecked_exports`, as those from before the upgrade do.

**The check** of `verify` still required such a download under `downloaded_exports` if its row had an owner, and failed the seed 6000626. The receipt had it under `unchecked_exports`. The check now accepts either list for a linked record of an export from before the end of the scan. `TestDownloadDuringTheUpgradeScanMayBeUnchecked` shows that it still refuses an omission, a record that names the subject, and a later export.
