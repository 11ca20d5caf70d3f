# An erasure during the upgrade scan kept and removed the wrong records

**How it showed.** An independent tester (a model) found it on real processes. Release 0.4.0 stored 96 traces with every pair of forms of a trace ID, and their riders were erased right after the finalization. 30 to 64 records differed from the link rule. Addresses stayed after `completed`, and the records of shared and vetoed traces and of the placeholder `no-trace` went. With the erasure after the scan, 0 to 6 differed.

**Cause.** The scan moves records into their traces one segment and one copy at a time, and nothing else knew that.

- A sweep removed a naming record under its stored ID, which left no derived link for its real trace.
- The search for a derived link read a copy that the scan had not reached, and took the missing identities for a "no".
- A link tombstone covered only the rounds in which a record was found, and could expire before the scan.
- The owners and link tombstones of a placeholder still applied.

**Fix.** A derived link has the resolved trace. Its search waits until the copies that it reads are scanned, and any other search covers their rounds. No link tombstone expires during the scan. A placeholder links nothing for an entry after the upgrade. See [the decision](../decisions/erasure-during-the-upgrade-scan.md), which has the cost.

**Test.** `TestErasureDuringTheUpgradeScanFollowsResolvedTraces`, `TestLinkTombstoneOutlastsTheUpgradeScan` and `TestWaitForTheUpgradeScanOfAnotherNodeIsProgress`. One of them fails without each part but the throttle, which has no test.
