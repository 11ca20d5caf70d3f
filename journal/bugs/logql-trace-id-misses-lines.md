# `trace_id="ID"` missed lines with that label

**Found by** reading: it was a known issue of [the choice of the trace index](../decisions/logql-errors-and-series.md).

**Symptom.** A 200 without the lines whose label comes from a resource, from an attribute that is not the trace of its record, or from an attribute that the scan of the upgrade has not reached.

**Cause.** The coordinator added a lookup of that trace, which is narrower than the label.

**Fix.** The lookup is gone. A replica derives a hint from the filter itself: a page is read if the trace index lists it, or its value filter can have the ID, or a resource of the segment has it. So no message changes, and a replica of 0.4.0 just scans.

The key filters of pages cannot prove that the attribute is absent: they hold hashes of exact keys, and any punctuation between `trace` and `id` gives the label.

**Tests.** `TestCompatibleAPIs/LokiDifferences/TraceIDOutsideTheIndex`, which was an expected failure, and `TestHintWithATraceSelectsBoth`.

**Cost.** The locator no longer skips segments, so the query reads the value filters of each one in its time range, and every page of the last minute. It is scheduled as a scan. Over 300,000 lines of the last minute, three nodes took 22 to 23 ms of CPU, against 5 to 7 for the lookup, which missed one of the two lines, and 68 to 76 for `=~`. Those are medians of seven queries on a busy host.

An independent tester (a model) measured regrouped stores on three nodes: the CPU time and the bytes of read calls of all nodes, as medians of nine queries on a busy host. The scan is `=~`, with three queries.

| Lines | ID in | Lookup | Now | Scan |
|---|---|---|---|---|
| 1 million | The field | 5 ms, 13 kB | 8 ms, 0.7 MB | 201 ms, 26 MB |
| 4 million | The field | 8 ms, 19 kB | 12 ms, 2.6 MB | 1,183 ms, 135 MB |
| 1 million | The field and an attribute | 8 ms, 16 kB | 8 ms, 1.3 MB | 246 ms, 38 MB |
| 4 million | The field and an attribute | 8 ms, 22 kB | 14 ms, 5.1 MB | 966 ms, 149 MB |

The lookup was nearly constant. The query now grows with the lines of the segments that overlap its range, by 0.6 to 1.3 bytes and 1 to 2 ns each, also if it selects one service of four. By extrapolation, a billion lines take 0.6 to 1.3 GB and 1 to 2 s of CPU.
