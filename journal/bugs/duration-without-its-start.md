# A span without an end lasted over 500 years in counts

**Found by** the independent check of queries.

**Symptom.** One span that ends before its start, or has no end, made `max` and `p99` of `duration_ms` 1.8e13, and passed `duration_ms>500`. Searches, and counts with `step`, gave 0.

**Cause.** A duration is stored modulo 2^64, and only the start shows that it has wrapped. A count without `step` did not read the start.

**Fix.** A count or a listing of keys that reads the duration column also reads the time. That covers filters, measures, groups and computed keys.

**Test.** `TestSpanWithoutAValidEndHasNoDurationInCounts`.

**Cost.** Such counts decode one more column.
