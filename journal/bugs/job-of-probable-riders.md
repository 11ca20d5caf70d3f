# A job stopped being shared when its riders became uncertain

**Found by** the independent check of [the](../decisions/text-that-only-its-meaning-assigns.md) [fixes](ids-of-go-log-bridges.md) that caused it.

**Symptom.** A trace had `Sending receipt for user: {"id":N}` for 50 riders, and one `user_id=N`. That rider's erasure removed the lines of the 49 others. So it did with `torvik_users`, `api/user:N` and the bytes of an ObjectId. All 49 stay now.

**Cause.** One class decided both whether a value keeps its record and whether it counts towards a shared trace. The guess had been that a job names all its riders in one form, and then links nothing.

| Option | Verdict |
|---|---|
| Make those values certain again | One image tag or trip would keep a record of the erased rider's own trace. |
| Any nine uncertain values make a trace shared | Column names and bounds would keep an ordinary trace. |
| In such a trace, keep the records with one uncertain value | A tag in the resource gives every record one. |
| Count those forms under a key ID of their own | Chosen |

**Fix.** A *probable* value keeps no record, but nine make their trace shared, as they did in 7554404. A list of objects for one user stays uncertain. The bytes of an ID under a subject key are certain.

**Second attempt.** The next checks found both errors again: a job of `wallet_users` or of lists with one row still went, and nine lines `Loaded trip for user: {"id":N,"fare":12}` kept the rider's own trace. A list of one and such a table are now probable. A base object, which 7554404 did not read, is uncertain.

**Failed attempt.** An object without a name or an address after a finished action on a known entity was made uncertain too. A job that logs `Sent receipt for user: {"id":N,"locale":"en"}` then lost its 49 other riders. That rule is undone, so nine such trips in JSON keep their trace, as in 7554404. The same check found that `userId=77` inside a value hid the object's own `id`; only a field counts now. The next check found three mistakes in those two rules: an `id` after a login was missed, pairs without commas were no fields, and any bracket counted as a second object of a list. It then found that `userId: null` hid an `id` such as `7n` or `Some(7)`, and supplied that fix.

**What remains.** Nine objects of one rider and one object of each of nine riders differ only in the meaning of their words. `TestTraceWithNineAmbiguousIDs` is the expected failure.

**Cost.** Certain and probable values are counted apart, so five of each make no job. An `id` that links nothing, such as that of `promotion_users`, is not counted.

**Tests.** `TestNineProbableRidersMakeATraceShared`, `TestErasureKeepsAJobOfProbableRiders`.
