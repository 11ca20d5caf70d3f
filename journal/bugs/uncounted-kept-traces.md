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

**A trace that only an export has.** Its holder now reports the trace when it removes a row that names the subject and has the shared marker of `user.id`, before its watermark passes. The ledger has one key for each erasure and trace, so a stored copy does not count twice. `TestReceiptCountsASharedTraceThatOnlyAnExportHas` was the expected failure. It costs the command `erasure.record_kept_traces`, from cluster version 3, and one commit for each replaced part with such a row.

**What remains.** An export without the naming row equals that of a job that never named the subject, once the link rows have expired. A trace that another key shares, or that has nine mentions, is not reported, which is open: a second subject of the request can still remove it through a later link tombstone, and the count would be too high (`TestReceiptCountsATraceOfMentionsThatOnlyAnExportHas`). Only the earliest of two open erasures of a subject gets the report. One command records at most 32,768 kept traces, so thousands of repetitions of one subject are undercounted.
