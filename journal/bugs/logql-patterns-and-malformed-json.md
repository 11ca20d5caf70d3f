# LogQL patterns, malformed JSON and empty captures differed from Loki

**Found by** an independent tester (a model), in [a comparison with Loki 3.5.8](logql-differs-from-a-run-of-loki.md). The rules below come from the output of `logcli --stdin`. No code of Loki was read or copied.

| How it showed | Cause | Fix |
|---|---|---|
| `\|> "a <_>"` missed `b a c`, and `\|> "a<_>b"` matched `axbxb` | The pattern was an anchored regular expression. Loki takes the first occurrence of each literal | A regular expression for the order of the literals, and captures of `pattern` for their first occurrences. 0.4.0 has both, so it needs no probe |
| `json` reported `05` and a bad escape, and `json a` no truncated value or leading space | A validating iterator | One lenient scanner for both forms, which also replaces the fast path for plain members. `json_path_error` is a new function |
| U+FFFD stayed in labels, and a field `__error__` was hidden | | A space, in every parser. The field is displayed, but no stage sees it |
| `pattern "n=<n>," \| n > 1` omitted `n=,`, and a rename of an empty label kept its target | An empty capture was absent | A regular expression tells whether the parser has set it |
| `logfmt v="a", w="a"` set both labels | Loki sets one, which varies from line to line | It is refused |

**Comparison.** 134 pipelines over 2,500 JSON lines with random defects, all 363 lines of up to five characters from three, and the tester's lines. All of `|>`, `pattern`, `regexp`, `logfmt` and `json` without a list agree. For the same 100,000 pairs of a line and a query, the evaluator of 0.4.0 and today's select the same lines with the rewritten request, unless a probe selects the line.

**Wrong guesses.** That the parser of 0.4.0 reports each line that its path function refuses: it skips arrays, so 205 pairs were wrong without a probe. That a stray `]` is an error in Loki: it closes a level, and only a later key is one.

**Tests.** Twelve new cases of `TestPipelineErrors`. Two earlier ones expected no error for a truncated listed value, and now expect Loki's.

**Cost.** A pattern filter counts as up to three conditions. A query that reads the errors of `json` with a list follows each path twice. In a mixed cluster, each parser scans once more, and more malformed lines give the 409.
