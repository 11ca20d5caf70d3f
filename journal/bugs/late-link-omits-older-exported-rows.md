# A late link during the upgrade scan removed older rows of a shared trace from an export

**Found by** the author of [the range of that search](../decisions/late-links-during-the-upgrade-scan.md), as its remainder.

**How it showed.** Logs with their trace ID only in text made a trace shared. Over two `link_horizon` later, during the scan of the upgrade, a record named an erased rider in it. The store kept the unnamed records of that trace, and two ready exports omitted them.

**Cause.** The search does not read values of that age, so its tombstone omits their rounds. An export has no rounds, and applied it to every row.

| Option | Verdict |
|---|---|
| Keep the older rows, as the store does | Not built. If the trace is not shared, an export would keep rows that it now loses. |
| Read the older values | Built before, and [withdrawn](../decisions/late-links-during-the-upgrade-scan.md): one late link has weeks of data read. |
| Fail each export that such a tombstone touches | Not built. Every late link during the scan has one, so no large export would last. |
| Store the round of each exported row | Not built. It is exact, and a new format of the source files, which the exports from before the upgrade lack. |
| **Fail the export if the timestamp of the row precedes that horizon** | Chosen. |

**Fix.** An export fails, with the advice to create it after the scan, if only such a tombstone erases a row whose timestamp is over one horizon before it. That covers finished parts, pending rows, and the rows that the export moves into their trace. A failed export serves nothing, so no erased row can return.

**Tests.** `TestLateLinkDuringTheUpgradeScanFailsAnExportWithOlderRows`. `TestLateLinkDuringTheUpgradeScanEndsAtTheHorizon` stays an expected failure, for a sender whose clock is so far ahead that an old row looks recent.

**Cost.** During the scan, an export also fails if that trace is not shared, or if a recent row has an old timestamp or none. It got a new revision before. One lookup for each row that an export removes.
