# The cost of matcher 5

Measured on a shared host with a load of 70 to 100 on 32 cores, so the ranges are wider than any difference. The builds ran alternately.

`BenchmarkStages` in `roles/partition/batches`, 25 runs each, in ns a record: minimum, median and maximum.

| | 0.4.0 | Matcher 5 |
|---|--:|--:|
| Parse, lean | 131, 182, 248 | 134, 178, 227 |
| Match, lean | 185, 270, 363 | 179, 248, 318 |
| Parse, rich | 339, 409, 639 | 326, 410, 476 |
| Match, rich | 604, 874, 1,480 | 646, 864, 1,097 |

`BenchmarkResolveTraceIDs` has the new step of the leader, three runs each.

| Record | First version | Now |
|---|--:|--:|
| With a binary trace ID | 1.4 to 1.9 | 1.3 to 1.8 |
| A JSON line of 150 bytes and four attributes, without a trace | 150 to 193 | 101 to 120 |
| The same with `trace_id` | 337 to 389 | 224 to 323 |

The first version searched the attributes and every body for `race`, which stops at each `r`. It now compares the lengths of the keys, and searches only a body that starts with a brace. It also disabled the cache of texts for attribute keys, which I saw by reading.

`BenchmarkMatcherUpgrade`, in CPU ns a row: 324 to 478 without the check of stored trace IDs, and 328 to 480 with it, in four runs each. Decoding the span IDs of every page had added about 120. A segment that must be rewritten costs [what any rewrite does](../decisions/matcher-upgrade-scan.md), so a store whose logs all have their trace in text is rewritten whole.

Acknowledgement latency and erasure time were not measured separately.
