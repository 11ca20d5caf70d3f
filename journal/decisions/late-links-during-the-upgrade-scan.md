# Late links during the upgrade scan

**Problem.** A late link [needs the values of unscanned records](../bugs/late-link-ignores-unscanned-values.md), and reads of its trace wait for its verdict. Only the two horizons before the link count, so the data in question is at most about a day, and shrinks as the scan and the clock advance.

| Option | Result |
|---|---|
| Defer, as a filing does | The trace would be readable after the 200. Not built. |
| Keep the provisional entry until the scan has passed that day | Exact. A rewrite is [14 times slower than a read](../../docs/performance.md#rule-changes), and every count with such a trace fails meanwhile. Not built. |
| Read that day in each search | Exact, but every late link waits for a whole read, until the scan ends. Not built. |
| Look the ID up in the value filters | The ledger has only the digest of the trace, and the text has several encodings. Not built. |
| **Read that day once, and index it in memory** | Chosen. Only the first searches wait. |

The index of a segment has 32 bits of a trace hash and a page number for each moved record that names a subject or has owners. The others decide nothing, and the tombstone already covers their rounds. It is built page by page under a lock, so concurrent and repeated searches continue one another's work and show progress. It goes with its segment, and is built again after a rule change or a restart. A cluster without a late link during the scan builds none. Filings still defer: they read the whole retention.

**The range.** The first version, commit a715dabf, indexed every window that the search reads. That is exact, but my guess of a day was wrong: a link row with a marker lasts the retention, so one late link of an old trace would have had weeks of data read and indexed, while every later provisional entry waits behind it. The nodes now skip the segments from over two horizons before the marker, and during the scan its tombstone starts one horizon before it, beyond which no link is promised. An export has no rounds, so it [fails at an older row](../bugs/late-link-omits-older-exported-rows.md) of such a trace.

**Cost.** Three processes on four cores had 750,000 logs, each with a rider and a trace ID in text. One run each, with a count after each late link:

| | First count | From the third second on | Records lost |
|---|--:|--:|--:|
| Before | 0.06 s | 0.01 to 0.05 s | 44 |
| Now | 1.39 s | 0.03 to 0.1 s | 0 |

The first search reads the IDs of all spans and logs that are left of that day, and whole pages where a record may move. At the read rate of the backfill that is up to an hour at 25 TB a node, which was not measured. Reads with a record of a late link get 503 meanwhile, as when link rows are unreadable, and discovery waits. The index takes 8 bytes for each trace and page, [up to 64 MiB of them in memory](../bugs/index-of-moved-records-grows.md), until the scan has passed. One request has a new field, from cluster version 3.

**Under steady late links.** An independent tester (a model) upgraded three processes on four cores of a busy machine, with 3 million such logs. One run each; the times are the slowest request.

| Late links a second | Scan | Read of a late link's trace | Other trace | Count of another service | Ingest | Filing | Highest anonymous memory of a node |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 0 | 26 s | | 0.05 s | 0.05 s | 0.05 s | 0.05 s | 216 MiB |
| 110 | 35 s | 8.7 s | 0.11 s | 0.16 s | 0.09 s | 0.11 s | 273 MiB |
| 12,000 | 32 s | 7.5 s | 0.22 s | 3.4 s | 0.14 s | 0.13 s | 458 MiB |

No request failed, and the 314 checked traces had the right verdict. Reads of a late link waited only for the first search. In the last run, over 1,024 entries were open, at which every count waits. Its memory grew until the end, with 380,000 link tombstones, none of which expires during the scan.
