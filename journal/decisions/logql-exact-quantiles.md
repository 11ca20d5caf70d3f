# Exact LogQL quantiles for small ranges

**Problem.** `quantile_over_time` came from the histogram of a count, and the answer did not say so: 1,016 for a median of 1,010. Loki computes it from the samples.

A count that also groups by the sample gives the exact values, with no new message. A Fenwick tree over them follows the window. The table has the CPU time in ms of three nodes on a busy host, the median of five instant queries.

| Option | 10,000 samples | 290,000 distinct samples | 290,000 samples of 5 values |
|---|---|---|---|
| Only the estimate | 49, 50 | 1,361, 1,134 | 1,159, 1,103 |
| Group by the sample, and estimate after the group limit (e6be0413) | 121 | 6,489, an estimate | 1,525 |
| **Estimate, then group by the sample if there are at most 50,000** | 158 | 1,123, an estimate | 1,132, an estimate |

The second option lost because each task stayed below the limit, so the coordinator merged nearly all groups before it failed. The third leaves large queries as they were, and scans twice for small results, also those of a long scan. An estimate has a warning in the answer.

**Tests.** `TestMetricQueriesMatchAModel` now allows an error only with that warning; `TestCompatibleAPIs/LokiDifferences/ExactQuantile`.
