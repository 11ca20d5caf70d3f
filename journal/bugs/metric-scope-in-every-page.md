# Each metric stored and indexed its own copy of a large scope

**Found by** the independent check of changes, as a lead.

**Symptom.** 16 requests of 90 KB, each with 1,000 metrics of two points under a scope of 3,900 tokens, left 1.3 GB on each node. The compaction of that data took a node past 1 GiB, and had not finished after 100 s.

**Wrong guess.** That the 1.3 GB were memory. They were disk space, and the memory followed only minutes later.

**Cause.** `Row.Scope` includes the description of the metric, so each metric has a distinct value. A dictionary admitted a large value only for three rows. Each row therefore had its own page, with the text, a fingerprint and an index entry for each token.

**Fix.** A dictionary admits every large scope of a metric. Its blocks compress the copies together, and the index lists a token once for a block. An earlier entry had rejected that as "without saving a byte", which overlooked both. The merges had [a cause of their own](merge-ignores-node-memory.md).

| Three nodes, one run each | Disk of a node | Peak memory | Compaction |
|---|--:|--:|---|
| Two points a metric, before | 1,283 to 1,397 MiB | killed at 1,027 MiB | unfinished |
| Two points | 35 MiB | 651 MiB | 40 s |
| One point, a scope of 62 KB | 51 MiB | 668 MiB | 47 s |

**Rejected, unbuilt.** Pages with many such rows: each row would still refer to every token, which is 6 KB.

**Test.** `TestMetricsShareTheTextAndTheTokensOfALargeScope`.

**Cost.** Such scopes count towards the 32 MiB of large values of a round or a merge, so these requests are regrouped one or two at a time and stay in separate segments. The copies are still matched one by one: erasing a token of the scope took 37 s. Storing a scope apart from its metric would need a new format.
