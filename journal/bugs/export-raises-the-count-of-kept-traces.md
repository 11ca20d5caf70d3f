# An export raised the count of kept traces

**Found by** an independent tester (a model), who erased the same subjects on real processes with and without a ready export.

**How it showed.** A trace of ten riders had the subject only in `user_id > 48213000`, or after the 32nd mention of a record. `kept_shared_trace_count` was absent without the export and 1 with it. Such a match links no trace of any size, so the ten riders had kept nothing. Thirteen other forms had equal counts.

**Cause.** The [report of the holder](uncounted-kept-traces.md) took `Row.NamedSubjects`, which includes both. Discovery takes the owners of a record, in which a comparison is a bound and the later mentions are absent.

**Fix.** The holder takes the owners too.

**Test.** `TestExportAddsNoKeptTraceForAMatchThatLinksNothing`, which counted 3 traces instead of 1.

**Cost.** A second match of each removed row of a shared trace.
