# LogQL errors, series and mixed releases

**Problem.** [Accepted queries differed from Loki](../bugs/logql-silent-differences.md). This replaces the choice of series in [LogQL operators](logql-operators.md). No code of Loki was copied, and no Loki ran. The options that lost were not built.

| Part | Options | Decision |
|---|---|---|
| A text passes a numeric comparison | An alternative "or is no number", which parses each line twice and loses the attribute hints; or a field of the filter | `Filter.Conversion` |
| `__error__` after such a comparison | A key that evaluates the filter from left to right | `FunctionConversionError`. It runs only for lines that have passed, and only if the query needs it |
| A text under `unwrap` | A second scan when a bucket has fewer numbers than lines, which is common; or a sentinel | The least double as the sample, which the minimum shows. A label with that very value is refused too |
| Series | The stages on the storage nodes; or groups by metadata, and by line after `json` or `logfmt`, to which the coordinator applies the stages | The second. A series then has the labels that a log query displays, from the same code. `sum by`, also over a scaled range, still groups only by its labels |
| `trace_id` as an attribute | A scan; or the trace index, in which ingest now enters that attribute | The index. It misses a resource attribute `trace_id`, an attribute that contradicts the record's trace, and older records until the scan of the upgrade reaches them. That stays a known issue, although a scan would fix it: an equality on such an attribute took 59 ms of CPU over 300,000 lines, and the lookup 5. [Since fixed](../bugs/logql-trace-id-misses-lines.md) |
| Replicas of 0.4.0 | Refuse each query with a changed function, `logfmt` among them; keep the old results; or probe | The request is rewritten for 0.4.0, and a search with limit 1 looks for a line on which the releases can differ. A probe may select too much |

A range that needs all labels is always a 409 in a mixed cluster: 0.4.0 has no key for the metadata, and never gave those series. A coordinator of 0.4.0 keeps its own faults.

**A mixed cluster.** One of three nodes was upgraded, and 30 queries were compared with their results after the finalization. 19 were equal, 11 got the 409, and none was wrong. Of the 15 over lines without a difference, only the range with all labels was refused.

**CPU time** in ms of three nodes on four cores, the median of nine alternating runs. Each service has 100,000 lines. The results were equal.

| Query | Before | With the errors | And with plain JSON members read directly |
|---|---|---|---|
| `\|= "nothing"` | 22, 19 | 23 | 19 |
| `\| trace_id="…"` | 8, 7 | 8 | 6 |
| `\| retry_count > 70`, an attribute | 16, 15 | 16 | 15 |
| `sum by (service_name) (count_over_time(…))` | 28, 23 | 26 | 24 |
| `\| json \| ms > 5000` | 139, 130 | 135 | 76 |
| `sum(count_over_time(… \| json \| code >= 500))` | 159, 130 | 175 | 83 |
| `sum by (path) (count_over_time(… \| json))` | 123, 124 | 236 | 129 |
| The same with `json path` | 240, 235 | 168 | 162 |
| `max_over_time(… \| json \| unwrap ms \| __error__="") by (path)` | 477, 459 | 474 | 235 |
| `sum(sum_over_time(… \| logfmt \| unwrap ms))` | 122, 109 | 107 | 102 |

`| span_id="…"` now also reads the attributes, and takes 27 instead of 22 ms.

The check for errors reads a line a second time, which doubled one query. Reading plain members without the iterator takes 260 instead of 780 ns up to the second field, and `FuzzLineFields` compares both ways. A line that starts with a nested object or an escape gains nothing, so a metric query over such lines without `drop __error__` still costs up to twice as much.

**Where the documentation is not followed.** It says that only a string filter removes a line with an error, that `and` and `or` apply from left to right, and that `.` in a label matcher excludes a line break. [A later run of Loki](../bugs/logql-differs-from-a-run-of-loki.md) contradicts the first two sentences, as was believed, and confirms the third. [Quantiles](logql-exact-quantiles.md) became exact for small ranges, and long integers [stay exact](../bugs/logql-long-integers.md).
