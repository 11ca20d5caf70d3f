# `trace_id="ID"` missed lines with that label

**Found by** reading: it was a known issue of [the choice of the trace index](../decisions/logql-errors-and-series.md).

**Symptom.** A 200 without the lines whose label comes from a resource, from an attribute that is not the trace of its record, or from an attribute that the scan of the upgrade has not reached.

**Cause.** The coordinator added a lookup of that trace, which is narrower than the label.

**Fix.** The lookup is gone. A replica derives a hint from the filter itself: a page is read if the trace index lists it, or its value filter can have the ID, or a resource of the segment has it. So no message changes, and a replica of 0.4.0 just scans.

The key filters of pages cannot prove that the attribute is absent: they hold hashes of exact keys, and any punctuation between `trace` and `id` gives the label.

**Tests.** `TestCompatibleAPIs/LokiDifferences/TraceIDOutsideTheIndex`, which was an expected failure, and `TestHintWithATraceSelectsBoth`.

**Cost.** The locator no longer skips segments, so the query reads the value filters of each one in its time range, and every page of the last minute. It is scheduled as a scan. Over 300,000 lines of the last minute, three nodes took 22 to 23 ms of CPU, against 5 to 7 for the lookup, which missed one of the two lines, and 68 to 76 for `=~`. Those are medians of seven queries on a busy host. A large store is not measured.
