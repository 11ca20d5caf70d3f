# Sort orders, line numbers and service principals kept linked records

**Found by** the independent check of the clients, with pino and loguru among others.

**Symptom.** 13 of 13 records with such a value under a spelling of `user.id` stayed in an erased trace.

**Cause.** [The classes of values](../decisions/values-that-identify-nobody.md) knew descriptions only in text, not in maps, and service accounts only as single words. A number after the name of a function was certain.

**Fix.** Descriptions and sentences are uncertain in any syntax. So are service principals, names such as `h3_cell`, column aliases, durations, and short numbers after a function. The line and the duration of a function do not match at all.

**Second attempt.** The independent check of the fix lost the records of `arn.berg@example.com`, `night_worker` and `Jan van der berg` in an erased trace. Those are certain again. Its `svc-Xk29fLq0aB7TzR4mN` stays uncertain, because that is the usual form of a service account and doubt resolves towards erasure.

**Limit.** The list of forms is finite. Any other value with a digit under `user.id` counts as a rider.

**Cost.** A rider whose ID has one of these forms does not keep a record in an erased trace. The change is part of matcher version 3.

**Test.** `TestDescriptionOrServiceNamesNoOtherRider`, `TestLineNumberOrDurationOfAFunctionIsNoUser`.
