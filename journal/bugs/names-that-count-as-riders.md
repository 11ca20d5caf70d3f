# Columns, tags and logins counted as other riders, and a rider as a service

**Found by** the independent checks of the clients and of an earlier fix.

**Symptom.** Linked records stayed if they had `SELECT "userId", "line1"`, the image `torvik/user:20270109`, `Database=trips;User ID=trips01` or `/users/2027/01/09`. The record of rider `svc-Xk29` went with another rider of its trace.

**Cause.** Any value with a digit was certain, and so kept its record. Any value after `svc-` was uncertain.

**Fix.** Each of the first is uncertain in its context only: a word with up to three digits where no operator precedes it, a tag after `/user:`, a year before a month, and a field beside `Database=` or `Data Source=`. All still match and link. Beside `svc`, a value is certain if it has both letter cases and changes between those and digits at 45% of its characters. Random base 62 does so at 62%, and `PricingApi2` at 36%.

**Rejected.** A word with digits as uncertain everywhere: `user_id=ada15` is an ordinary ID.

**Second attempt.** The independent check of that fix lost all 12 records of other riders in `/channels/user:48213001` and `user_id=48213001;database=trips`. Those rules had looked at the context and not at the value. A tag is now a date or a Git hash after a relative path. A login starts with a letter, under a key as connection strings spell it. A column has one digit, a bit width or several words, so `bob42` is a rider again. An image with a plain build number, and the login of `UserId=trips01`, kept their linked records until [a third attempt](../decisions/text-that-only-its-meaning-assigns.md).

**Cost.** The bytes do not decide these cases, so each rule has a remainder. Rider `ada7` in `('user_id', 'ada7')` now loses that record in an erased rider's trace, as `ada` did. So does a rider `svc-pricing`, and a service `svc-Db01` keeps its records.

**Tests.** `TestNextColumnIsNoOtherRider`, `TestInfrastructureIsNoOtherRider`, `TestRiderThatResemblesInfrastructureIsCertain`, `TestGeneratedIDIsNoServiceAccount`.
