# A retry erased a shared trace from before a rule change

**Found by** the independent check of the operator's tools.

**Symptom.** e9dc277 stores a trace of 12 riders and 20 summaries, and one rider is erased. After the upgrade, a retry of that batch leaves 11 of 31 records.

**Cause.** The retry logs a pending marker. The trace had no link rows, and discovery took that for "names nobody else". The same held for any late or new naming record, and for values under a later alias.

**Rejected.** Logging the other values of the retry helps only if they are in the same batch.

**Fix.** The ledger keeps the uptime at which every partition had the last rule change. For each trace that would lose records, a search also reads its records in the partitions, and in the windows before that uptime and within two horizons of its link rows. A pending marker counts as a ninth value there unless its subject is among the eight, because the erased record has left no link row.

**Cost.** After the first rule change, each search reads the partitions once more. For two horizons after a change it also probes the earlier row shards, and waits for one that is unreadable.

**What remains.** A round sees only link rows. If it finds at most 8 riders, it stores them as owners, which erase at once. So the records that it regroups go with such a rider, although 9 others precede the rule.

- For a round before the rule change, no fix is possible without rewriting its owners.
- For later ones I let rounds store no owners for one horizon. The test passed, but 1 of 16 seeds failed: a receipt lacked a downloaded export. From reading, exports rely on the owners of regrouped rows. That would have affected every export of 12 hours, so I took it out. [A later fix](outdated-shared-traces.md) covers them.

**Test.** `TestRecordsBeforeARuleChangeLinkAndShareTheirTraces`. With the binary of e9dc277, 31 records stay, before and after a round.
