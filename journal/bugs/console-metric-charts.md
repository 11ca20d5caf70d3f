# Charts of counters and histograms

**Problem.** The console drew every metric as the mean of its points: 5 for a delta counter that added 30 in a minute, and 57 for a cumulative histogram whose latency rose to 1,000. It rounded 12,345 to 12,350, and showed no unit.

A delta metric only needs the sum of each bucket. A cumulative one needs differences within each series.

| Option | Result |
|---|---|
| The difference of the sums of two buckets | Wrong whenever a series starts, ends or restarts, or the buckets hold different numbers of points |
| PromQL | The filters of a search have no translation, and `increase` extrapolates to fractions |
| Read the points | Exact, but 10,000 a page |
| Count by resource, attributes, scope and start time (chosen) | One request. The greatest value of a bucket is its last, and a restart is a new series. The limit of 100,000 groups allows about 1,000 series in 90 buckets; beyond it the page asks for a filter. |

A series without start times can restart inside a bucket, and its least and greatest value do not show when. Only then is the count repeated with each point as a group.
