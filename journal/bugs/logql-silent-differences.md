# LogQL returned other lines, series and values than Loki

**Found by** independent testers (models), from Loki's documentation and public reports. No Loki ran. The design is in [LogQL errors, series and mixed releases](../decisions/logql-errors-and-series.md).

| How it showed | Cause | Fix |
|---|---|---|
| A metric query counted lines with `__error__`; a text vanished from a numeric comparison and from `unwrap` | Only `json` set errors, and nothing read them | Conversions set errors, and a sample with one fails the query |
| A threshold or `topk` applied to the sum of several series | Only the stream and named labels were grouped | Every label splits a series |
| `userId=123` returned lines without that label | The filter became a native subject filter | Every condition compares the text of its label |
| `ip` missed `ADDRESS:PORT` and `via:2001:db8::9`; `!=` passed without the label | The whole label was parsed; the filter was negated | The label is searched, and is required |
| `json status` found nothing before a defect, and kept the value of an earlier parser | The path needed a valid line | The line is read up to the value, which replaces the label |
| `logfmt` dropped a value with `\'`, or with an escape and a line break | Strict JSON unquoting | Both are accepted |
| `decolorize` left cursor and character set sequences | Only two final bytes were known | The sequences of ECMA-48 |
| A template read the result of another in its `label_format` | One stage for each | All read the labels before the first |
| `x / 0` exceeded every threshold; `by (__name__) … * 2` and a cancellation were a 400 about duplicate series | The rules and errors of PromQL | Divisors are evaluated first, labels get a prefix in the engine, and a cancellation is a 503 |
| An attribute `trace_id`, `span_id` or `5g.band` could not be selected | The labels were reserved, or were no identifier | An empty field yields; the prefix `key_` |
| `<_>` matched an empty text in a line filter | `.*` | `.+` |
| `1e-3`, `.4` and `100µs` were a 400, and `/*` was called an operator | The lexer | They are numbers, and the comment is refused by name |

`label_format` now refuses a repeated target and `__error__`, as the documentation says. `__error_details__` is refused, because its texts are those of Loki's libraries.

**Tests.** `TestCompatibleAPIs/LokiDifferences`, whose first 19 cases were expected failures; `TestPipelineErrors`; `TestCanceledOperatorsAreNoInvalidQuery`. Four cases of `TestMetricQueriesMatchAModel` and one each of `TestCompatibleAPIs/Loki` and `/LokiPipelines` expected the old series or the lost field, and were corrected.

**Cost.** A range outside `sum by` now has as many series as in Loki, and can reach a limit where it used to answer. New fields of a task need cluster version 3. The CPU times are in the decision.
