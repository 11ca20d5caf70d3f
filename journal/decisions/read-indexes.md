# Indexes for reads

**Problem.** After [scans by distinct value](scans-by-distinct-value.md), the worst ratios to the peers were those of a unique ID, of one service among many, and of PromQL. Each is bound by the pages that it reads. Together the indexes may take 5% of the ingest CPU and 12% of the bytes, and keep nothing of an erased record.

## Measured pages

Closed windows of the on-call data set, in bytes for each page:

| | Spans | Log records | Points |
|---|--:|--:|--:|
| Rows | 423 | 256 | 386 |
| Page | 13,167 | 12,100 | 6,221 |
| Resource, scope, name, kind, status | 981 | 415 | 1,010 |
| Time, duration | 2,818 | 928 | 108 |
| Position, subjects, mentions, owners | 1,096 | 1,247 | 31 |
| Attributes | 3,363 | 1,897 | 777 |
| Body, rest | 8 | 5,023 | 4,214 |
| Trace and span IDs | 4,797 | 2,489 | 12 |
| Distinct attributes; those like an ID (count) | 120; 41 | 54; 42 | 30; 0 |
| Distinct words; those like an ID (count) | | 564; 109 | |

## Built: value filters in the page summary

| Option | Size of a log page | Decision |
|---|--:|---|
| A filter of words, 12 bits each | 846 B, 7% | `contains` and `\|=` match substrings, so it serves only the inner words of a text. Those of a UUID have four characters. |
| A quarter of the 8-byte pieces of words with a digit, chosen by hash | 403 pieces | Serves substrings, but hashes at every byte. |
| The pieces that start with a digit from 0 to 3 and have no space | 373 B with the values, 3.0% | Chosen. Eight bytes are tested at once. A text without such a digit is not served. |

A span page takes 140 B, 1.0%. Computing the filters is 0.28% of the CPU of the nodes for lean traffic and 0.47% for mostly logs, in one profile each. Leaving them out of the pages of runs that a merge encodes again gave 0.06% and 0.29%, but half of the last hour, which is searched most, had none. The pages that wait for a round get none, so the scrubs of the first stage pay nothing. The cost for an erasure in a closed block was not measured.

They are a column of the summary frame, not a table of their own. A scrub then rebuilds and zeroes them in the write that it makes anyway, a merge copies them, and no key is needed: the same page holds the values in clear. `tombline inspect` rebuilds them and compares.

The price is one read of 3 to 5 KB for each page, about a third of the bytes, and the test of its resources. That is a constant factor, not the 3 s for a day of Torvik.

## Proposed

[A later entry](filter-table-and-series-order.md) has what became of the filters and the series. The others are not built, and the sizes are computed from the table above.

| Index | Layout | Size | Erasure |
|---|---|--:|---|
| Transposed filters, for closed blocks | The same two filters at a fixed 512 B a page, keyed with the index key because they are apart from their page. For 256 pages, 8 strips each hold 64 B of every page. A value reads one strip of 16 KiB, or with 64 strips 2 KiB. The filters of the resources need the same test for each dictionary block. | 4%, in place of today's 1 to 3% | 8 or 64 small writes for each scrubbed page. Measure on day 30 before choosing. |
| A frame for the frequent keys | Up to 8 keys with at most 32 distinct values in the page: their values, and 2 to 5 bits a row each. It replaces their references in the attribute column, so a count reads neither the IDs nor their text. | about 600 B moved, 100 B added | Part of the page. |
| Counts and durations by service, name, status and route | The count index with up to 4 configured keys in its group, and 16 buckets of the duration, by minute | At most a cell of 4 B a row, 13%, so only for groups with at least 8 rows in a minute of a segment: 1.6%. The others read their pages. | Counts that a scrub lowers, as today. |
| Calls between services | Link shards hold each trace in one place. Link rows would need the span ID, the parent and the service, and a round would add the resolved calls to a count table. | about 20 B a span for 12 hours | A scrub must lower the call of each removed span, so the row needs its caller. |
| Series | Points without a subject or an exemplar trace are owned by the hash of their resource. A closed block sorts them by metric, series and time, with delta-coded times and XOR-coded values, and postings from each label to its series. `rate` and partial sums then run where the series is. | 2 to 4 B a point in place of 16, which pays for the rest | A rule change can make a label a subject key, so the backfill must blank series and postings. |

A search within one service stays slow in any of these: rows are ordered by rider, so a service with 0.6% of the log records is on most pages. A second order by service would double the bytes.
