# A receipt omitted a shared trace that its erasure kept

**Found by** an independent tester (a model).

**Symptom.** A job names ten riders. The erasure of one kept its other records, and the receipt had no `kept_shared_trace_count`.

| Trigger | Cause | Fix |
|---|---|---|
| One batch files the rider under two references | A link tombstone has only the earliest erasure of its subject. | The leader also records its trace for each open erasure that repeats a subject of that one. |
| The naming records are of a dropped service | Their link row had only the shared marker, and no store has a record from which to derive the link. | The batch logs further link rows with the replaced subjects, as a round does. |
| The rider was an owner before the trace became shared, and is erased after the horizon | No link is derived for a stored owner, and its link row had expired. | The round that replaces such owners writes them to a link row that stays as long as its window. |

**Tests.** `TestRegressions/kept-trace-*`.

**Cost.** About 20 bytes for each dropped subject of a shared trace, and one retained link row for each trace that becomes shared after its first round. A command that has a kept trace scans the open tombstones.

**Dropped records after the horizon.** Their subjects were first kept for the horizon only, to spare the disk a month of a refused service. That is a cost, and left the count wrong. A round now retains every row with replaced subjects, which also removes the distinction between two kinds of them. It cannot retain only those of traces with a stored record, because that record can follow in a later round. `TestReceiptCountsASharedTraceWhoseDroppedRidersHaveExpired` was the expected failure.

That keeps 16 bytes and an index entry for each subject, shared trace and round, for the retention instead of 12 hours. By computation, the realistic workload has 0.018 of them for each trace. A dropped flood of shared traces grows by them for a month.

**What remains.** A trace that only an export still has is not counted: its holder reports no kept trace, which would be a new message. `TestReceiptCountsASharedTraceThatOnlyAnExportHas` is the expected failure. One command records at most 32,768 kept traces, so thousands of repetitions of one subject are undercounted.
