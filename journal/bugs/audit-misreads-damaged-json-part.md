# The simulation's audit read a record that a damaged JSON part never held

**Found by** one failure of `TestRegressions/damaged-export-parts`, followed by 25 passes. Its log was not kept.

**Symptom.** `erased record: record 0.0 is in the durable state of n5, /data/exports/….jsonl, at the end`.

**Cause.** A fault of the check. The scenario flips one bit in every file of every export part, and a JSON line has no checksum. After a flip in the name `value` or `intValue` of the attribute `verify.record`, the line still decodes, because OTLP ignores unknown fields. The attribute is then empty, which the audit read as the ID 0. The run failed if record 0.0 also happened to be erased.

| Experiment | Result |
|---|---|
| The scenario with its flip forced into `intValue` | 4 of 12 runs fail with the same message and node |
| Each of the 952 flips of a line with record 72 | 103 read as record 0, 6 as another record, and 842 hide the record from the audit |
| The forced flip after the fix | 48 of 48 runs pass; 45 of them had a part to flip |

**Wrong guesses.** A flipped digit was the first suspect, but it gives 0 only for an ID with one digit. "Durable state" suggested a removal that was not synced, which would be a bug of the system. In the forced runs, the live and the durable file were equal. The audit removes equal files from its durable clone without a sync, so their IDs are noted again under that name.

**Fix.** The audit of erased subjects undoes the flips of JSON parts on its clones, as it did for source files. That is stricter, since a damaged line no longer hides its records. It also rules out a flipped digit that turns one subject value into an erased one. `inspect` still reads the damaged JSON parts in the scenario itself and in the last step of each final audit.

**Test.** `TestAuditFindsTheWrittenRecordsOfADamagedJSONPart` fails for 951 flips without the fix.

**Cost.** None: the product is unchanged.
