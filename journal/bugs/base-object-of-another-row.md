# The inherited key of another rider's row matched as a rider

**Found by** the independent check of [the fix](ids-of-go-log-bridges.md) that caused it.

**Symptom.** Erasing N removed `TeamUser(super=BaseEntity(id=N), userId=77123456)` and `trip for user: &{Model:{ID:N} UserID:77123456}`, with the unnamed records of their traces.

**Cause.** The new reading of a base object lacked the rule that an object with its own `userId` is no user. That rule also saw only fields after commas, which Go does not print.

**Fix.** The rule applies to base objects, and reads the fields of an object and of its base with any separator.

**Cost.** A user with both an inherited `id` and a numeric `userId` matches only by the latter. An object with a base is read twice.

**Test.** `TestObjectWithItsOwnUserIDIsNoUser`.
