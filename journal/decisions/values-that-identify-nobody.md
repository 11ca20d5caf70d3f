# A placeholder or an expression kept a linked record

**Found by** the independent check of links, and later that of the clients.

**Symptom.** A record of an erased rider's trace stayed, with the address, if it had `user.id=anonymous`, `ON t.user_id = users.id` or the route `/users/:userId/2fa`. Nine such values made the trace shared. The reverse held for array pairs and validation errors, which named nobody.

**Cause.** One rank decided both whether a value links its trace and whether it keeps its record. Attributes, text, filing and related identifiers each had their own list of what is no identifier.

**Fix.** `ClassifyValue` is the only definition, with three classes: none, uncertain and certain. An uncertain value links, but keeps nothing.

| Option | Verdict |
|---|---|
| Demand a digit | `t0.owner`, `2fa`, `int64` and a pointer have one, and a user name has none. |
| Two classes | `user_id=ada` is a value or a variable. Either choice leaves records: its own, or those of the trace that it does not link. |
| A flag beside each naming | Owner lists have no room for it, so nine words such as `t1.owner` still made a trace shared. |
| A second key ID for uncertain values | Chosen. Link rows keep their format, and those values are counted apart. |

**Wrong guesses.** I took every quoted value for certain, but most ORMs write a join as `"trips"."user_id" = "users"."id"`. An unquoted `1` was first uncertain everywhere, for MongoDB's `{user_id: 1}`. That took the protection of `user.id=1`, so it needs the colon. `nobody` was first a placeholder, which refused requests that the last release accepted. Names of service accounts are uncertain instead.

**Tests.** `TestPlaceholderMatchesButNamesNobody`, `TestClassOfANamedValue`, `TestLinksFollowPeopleAcrossKeys`. About half of the records of `verify` have such a value.

**Cost.** Parsing and matching a batch took 1.09 times as long for lean records and 1.05 for rich ones, with all changes of this matcher version: the medians of 5 alternating runs of `BenchmarkRecord` on a busy machine, whose ranges overlap. A record that names another rider only as an unquoted word now goes with an erased trace.
