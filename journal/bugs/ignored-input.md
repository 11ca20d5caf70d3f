# Input that the interfaces ignored or misread

Each case gave a wrong result without an error.

| Input | Effect | Decision | Rejected |
|---|---|---|---|
| `?stat=blocked` | The unfiltered list. `POST /api/v1/erasures?dry_run=true` would have erased. | Each native route lists its parameters. An unknown, repeated or malformed one is a 400. | A check in each handler: a route without parameters has none. |
| A misspelt parameter of a compatible API | The same | A 400 only within one edit of a known name. Prometheus's `limit` and `lookback_delta`, which were ignored too, now apply. | Refusing every unknown name: the originals ignore them, and clients add cache keys and the parameters of other servers. |
| `X-Scope-OrgID` | One tenant read the lines of another. | A 400 for reads and writes, unless it is a single-tenant default or the configured `tenant_id`. | Refusing only reads: the writer would still believe its data separate. Refusing every value: phones with a fixed header would lose their batches. |
| `--since 15m` with a clock 13 years ahead | The future filled the page. | A period with only a start ends a minute from now, and so does a Jaeger search. A relative range of the console's exports ends now, like that of its search. | Bounding a query without any time: a lookup of a person must return everything. |
| A log record with an 8-byte trace ID | It was rejected. | `logs.proto` says to assume no trace, so the ID is dropped, also in an exemplar. | Padding it: the specification calls it invalid, and it could hold any text. |
| A gauge with a 16-byte name, sent to `/v1/traces` | A span whose name held the data points, with a `user.id` that no erasure found | See below. | |
| `detected_level="error"` without a severity number | 0 of 40 lines | See below. | |

## Records of another signal

The time fields of each signal have other wire types in the other two, so a misrouted record that decodes has no time. Only those records are examined, which keeps the check off the usual write path. One is rejected if it is also a metric with a data point that has a time or an attribute value, or a log record with a body.

- Rejecting every span without a time would break documented input.
- Rejecting control characters in names would lose spans that are named after SQL of several lines.
- "The name is valid protobuf" is not enough: `hi` is field 13 with the value 105.

A partition log can hold a gzip body that an earlier release accepted, and parses it again. `ParseStored` skips the check, so that its rows keep their indexes. Spans that were already stored this way stay until they expire.

## Levels

The default field names and levels come from Loki's configuration reference. The severity number still wins, so results of earlier releases change only from `unknown`, and for the text `critical`. The level is computed at query time, which also covers stored data. The cost is that it now reads the body, the attributes and the severity text, where one column was enough; that was not measured. The rule for plain words is our own: nothing was compared with a running Loki.
