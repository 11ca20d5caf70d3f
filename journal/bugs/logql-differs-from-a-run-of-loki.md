# LogQL differed from a run of Loki, and the probes missed three kinds of line

**Found by** an independent tester (a model). `logcli --stdin` of Loki 3.5.8, from conda-forge, runs Loki's own log pipelines, but no selector and no metric query. About 700 pipelines were compared with a cluster. No code of Loki was read or copied.

| How it showed | Cause | Fix |
|---|---|---|
| `\| err=~"late.+"` matched a value with a line break | Every expression had the flag `s` | Only searches for literals have it, such as `.*late.*`. Selectors keep it, as in PromQL; they could not be compared |
| `\| json \| n > 4` omitted `{"n":""}`, and `\| json n \| n > 4` a line without `n`. Loki returns them with `LabelFilterErr`, which fails a metric query | An empty label was an absent one | A comparison also reads whether a stage has set the label |
| Over replicas of 0.4.0, `{"a":"x",}` had an error, `unwrap n \| __error__=""` skipped `1_000`, and `json a` found nothing in `{"a":{"b":1}}, tail` | No probe selected those lines | The probes do, so the query is a 409 |

The last row comes from 11,892 queries for one line each, through an upgraded coordinator and on a finalized cluster. There, a `json` range over a line whose defect follows all needed fields stays a 400 until the finalization.

Loki agreed on the precedence of `and`, `or`, the comma and the space, and on numeric filters over lines with an error.

**Tests.** New cases of `TestPipelineErrors` and `TestCompatibleAPIs/LokiDifferences`. Two cases of the first expected `logfmt n | n > 4` to omit a line without `n`. One now expects the error, and the other uses `logfmt` without a list.

**Cost.** A comparison after `json` parses a line again if it lacks the label and contains `""`. In a mixed cluster, such a comparison and a query that reads the errors of `json` each scan once more.

## What still differs

Where Loki 3.5.8 contradicts its documentation, the documentation decides:

- It keeps the last of two equal fields, also of two parsers. The documentation keeps the first.
- `a=~"x.*"` matches `qx`, although a matcher is anchored, and neither `|= "" or "x"` nor `|~ "x|"` matches every line.
- `line_format "{{.__error__}}"` is empty.

[Patterns, malformed JSON and empty captures](logql-patterns-and-malformed-json.md) follow Loki now, as do [JSON paths, `ip`, `decolorize` and renamed fields of `logfmt`](logql-undocumented-results.md). Loki also displays a label with an empty name for the key `""`, which no query can name.
