# A late link during the upgrade scan erased another rider's trace

**Found by** the author of [deferred links](../decisions/deferred-links.md), as their remainder. An independent tester (a model) showed it on real processes.

**How it showed.** Release 0.4.0 stored traces whose veto or nine riders were in logs with the trace ID only in text. During the scan of the upgrade, 40 riders were erased, and a record of each then named them in two such traces. 44 of the 160 unnamed records of those traces were removed.

**Cause.** No lookup of a trace finds such a log before the scan has rewritten its segment. The search for a late link cannot defer its verdict, and took those values for absent.

**Fix.** That search also reads the records that the scan has yet to move, [through an index in memory](../decisions/late-links-during-the-upgrade-scan.md). That entry has the cost. The same run now loses no record.

**Tests.** `TestIdentityInATextTraceVetoesALateLink` was the expected failure. `TestLateLinksDuringTheUpgradeScanCountMovedRecords` adds eight and nine riders, a mention, an ID in hex digits and a read during the scan. `TestLateLinkDuringTheUpgradeScanEndsAtTheHorizon` has older values, and the expected failure of what remains.
