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

**What remains.** The subjects of dropped records are kept for the horizon only. Keeping them for the retention would store, for a month, the riders of a service whose records the operator has refused. One command records at most 32,768 kept traces, so thousands of repetitions of one subject are undercounted.
