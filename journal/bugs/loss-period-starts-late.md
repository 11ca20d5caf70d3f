# The reported period of a loss started after its first records

**Found by** a failure of `retry-of-a-partly-lost-old-trace` in CI. It failed in 7 of 141 repetitions, and had passed in every full run that we kept. One earlier failure of the simulation, whose output was lost, may have been the same.

**Symptom.** A batch arrived at 2.40 s. `recover` gave up 40 of its records, and reported a loss among the arrivals from 3 s to 11 s. An operator who sends that period again would miss them.

**Cause.** A segment stored only the arrival of its newest row, so a window began with the end of its first segment. The manual said so, and the scenario allowed one `cut_interval` for it. But the duration of a range is drawn up to 1.25 times that, so the check failed when a long draw crossed a whole second. While regrouping is behind, merged segments make the error as long as an hour.

| Option | Outcome |
|---|---|
| Allow 1.25 intervals in the scenario | The report stays wrong, and a failed fault test is loosened |
| Start each period 7 s earlier | No bound for merged segments, and `TestPeriodOfAWindowIncludesItsArrivalsAfterAnOutage` would need a larger tolerance |
| **Store the span of the arrivals in the header** | 8 bytes a segment, in a version that was not released yet. Merges and repairs combine it |

Only the wall times of a window use the span. Links, retention and the order of rounds still count a row with the newest of its segment, which keeps it longer.

**Tests.** `TestPeriodOfAWindowIncludesTheOldestRecordOfASegment` failed before. The scenarios now allow no interval: a loss counts only if its period includes the real arrival.

**Lesson.** A scenario with a fixed seed is not deterministic. Each of the 180 runs once in CI, so they are now also repeated many times before a release.

**Data of earlier releases** has no span, and kept the error. Its period now starts earlier by the most that such a segment can span: 10 s, or an hour more for a merged segment and for a window that they have written. A period that is too wide only makes an operator send more again. `TestPeriodOfAnOldWindowIncludesTheOldestRecordOfAMergedSegment` failed before. A window of theirs that 0.4.0 has extended, or a segment that 0.4.0 has merged, cannot be told from a new one.

An independent tester (a model) then showed on real processes that the scan of the upgrade, or a merge, lost that bound: it wrote a new header with a span of 0, and the period started 0.8 to 1.6 s late in 3 of 3 runs. The bound was applied where a round lists a segment. It is now applied where the header is decoded, so every rewrite inherits it, at no cost. `TestMergeOfOldSegmentsCoversTheirOldestArrivals` failed before.

The tester's case with a rewrite now starts 4.5 s early. Its case with a merge still starts 2.6 s late, for another reason: those rows stayed in the partitions across the stop for the upgrade. Their arrival is an uptime, and 0.3.0 stored no wall time for it, so they are dated as if the cluster had never stopped. Not fixed: the only safe bound is the formation of the cluster. `TestGoldenFile` now expects the bound of its version 1 segment instead of 0.
