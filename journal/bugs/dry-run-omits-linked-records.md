# A dry run omitted linked records

**Found by** the review of known bugs of 0.2.0.

**Symptom.** A dry run showed 23 records, and the erasure removed 155.

**Cause.** It counted with `eq` on the subject keys, which returns no linked record.

| Option | Verdict |
|---|---|
| Count the owners in the subject index | Misses rows that are not regrouped, and late links. Not built. |
| Add them to `match_count` | Scripts compare that with a query. Not built. |
| Read the traces that name the person, and report `linked_count` | Chosen. |

**Fix.** The node lists those traces, and reads 256 of them at a time: once for their values, and once to apply the check that ingest uses within a batch.

**Cost.** Each row with a match now reads its spans and logs once and its traces twice. A dry run delays completions, so the count stops after 15 s or 262,144 traces of one row and is labelled as a lower bound. It is too high for a trace that outlasts the link horizon, or that is shared only through riders who are erased already.

**Test.** `TestDryRunCountsWhatTheErasureRemoves`.
