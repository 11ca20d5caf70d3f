# A dry run during the upgrade scan reported a shared trace that does not exist

**How it showed.** An independent tester (a model) found it on real processes. During the scan of the upgrade, the dry run of a rider whose naming record had been rejected had `kept_shared_trace_count` 1, and 0 after the scan. Its `linked_count` also passed for exact, although it cannot see the records that the scan has yet to move.

**Cause.** A node reports its unscanned segments as a row of the trace zero. The preview took that for a trace ID, and so read all records without a trace as one trace.

**Fix.** The preview omits that row, and sets `linked_count_is_lower_bound` if a node has sent it.

**Test.** `TestLinkTombstoneOutlastsTheUpgradeScan` fails without either part.

**Cost.** None.
