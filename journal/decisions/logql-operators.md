# LogQL operators, range functions and stages

**Problem.** Of 26 queries that dashboards and alerts commonly use, 20 got a 400, among them every threshold and ratio. All are accepted now. The work used Loki's documentation only.

| Part | Options | Decision |
|---|---|---|
| Operators and aggregations | An evaluator of our own, about 400 lines with vector matching; or the PromQL engine, which is already linked | PromQL. The parser emits its text, with a metric name for each range aggregation. Its errors quote labels, so they are replaced. A query that is one range, or a `sum` of one, does not pass through it. |
| Range functions | Stream the lines to the coordinator; or count by time bucket on the storage nodes | Buckets, with the `Statistics` of the native API. A quantile is thus an estimate. `first_over_time`, `last_over_time`, `rate_counter` and the deviations need more than it holds, and are refused. |
| Series of a range | All parsed labels, as in Loki; or the stream and the labels that the query names | The second. With all labels, a request ID in the line makes a series of each line. |
| `line_format` | All of Go's templates; or text, labels and the line | The subset. A later filter runs on the storage nodes, where a template becomes a concatenation of keys. Keys are trees, so chained templates multiply, and the parser bounds their size. |

**Wrong guess.** `jsonlite.ParseMaxDepth` looked like a cheap way to follow a path one level at a time. It panics when it later meets a malformed nested object, which the first fuzz seed showed. The line is validated first.

**Not built.** The volume, statistics and detected-field endpoints.

**Tests.** `TestMetricQueriesMatchAModel` and `TestLogQueriesMatchAModel` generate lines from values, and compute the expected answers from those values without parsing. `FuzzParseQuery`, `FuzzLineFunction`.
