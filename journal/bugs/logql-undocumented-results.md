# Four LogQL constructs differed from Loki where its documentation is silent

**Found by** an independent tester (a model), in [a comparison with Loki 3.5.8](logql-differs-from-a-run-of-loki.md). The rules below are hypotheses that were tested against the output of `logcli --stdin` until it agreed. No source file of Loki was opened.

| How it showed | Cause | Fix |
|---|---|---|
| `json x="a.b"` missed `{"a"::{"b":1}}` and the second of two objects `a`, and kept the escapes in an array | Our own scanner descended the path. The binary of `logcli` lists `grafana/jsonparser` (MIT), which keeps a stack of keys | That library, at the same version, replaces the scanner. Each path is read together with the listed paths that have an index, because those change how a malformed array is skipped |
| `ip` found `2001:db8::1:`, and also `10.0.0.1.` and `source:10.0.0.1`. Loki finds none | We trimmed punctuation and retried after a colon | A candidate starts at a digit with a period in the next three bytes, at up to 4 hex digits and a colon, or at `::` and a hex digit. It is the whole run from there |
| `decolorize` removed `38:5:12m`, and also titles with spaces and `ESC[1 q` | The grammar was that of ECMA-48 | The prefixes and final characters that Loki removes, found by trying each ASCII character in four positions |
| `logfmt v="a"` ignored a field `v` | Loki lets a field set the listed label of its name | The same. The later field counts, or the earlier if the record has the label |

For `ip` and `decolorize` the earlier results were the more useful ones. The promise is Loki's result, so the manual now names those cases. A refusal was rejected: the differences depend on the line, so it would have removed all four constructs, which 0.4.0 accepts.

**Comparison.** 23 pipelines, each over 4,000 generated lines (JSON with up to two random defects, fragments of addresses, escapes and pairs): no difference from `logcli`. The lines of `logfmt` repeat no renamed field, for which [the documentation decides](logql-differs-from-a-run-of-loki.md#what-still-differs). For the same lines, the evaluators of 0.4.0 and of today give today's result for the rewritten request, unless a probe selects the line.

**Wrong guesses.** That a period must directly follow the digits of an IPv4 start: one line in 12,000, `12:.2001:db8::1`, disproved it. That an upgraded replica's lenient parser suffices for the probes: it skips arrays, so a probe now asks it for strict validity.

**Tests.** `TestUndocumentedResultsOfLoki`, and `TestIndexIntoManyUnclosedArraysIsAnError`. A case of `TestPipelineErrors` and one of `TestCompatibleAPIs` expected a match for `added:2001:db8::1` and `via:2001:db8::9`. `logcli` matches neither. Both now require that, and a match after `client:` or `peer:`.

**Cost.** One more dependency, and a copy of the line for each listed path. The library can read the rest of a malformed line once for each array. So with an index in a path, a malformed line whose length times its `[` exceeds 2^28 gets `JSONParserErr`, where Loki may find a value. In a mixed cluster, an IPv4 `ip` and a renamed field of `logfmt` each scan once more, and more lines give the 409.
