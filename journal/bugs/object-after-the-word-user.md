# The ID of a trip counted as a rider

**Found by** the independent check of the clients.

**Symptom.** Erasing rider N removed `Created trip for user: Trip(id=N)` with the rest of another rider's trace, and the line kept itself from the erasure of its own rider. A subquery's `WHERE id = N` matched too. Erasing `diaye@example.com` removed `user.email=n'diaye@example.com`.

**Cause.** Lookups were recognized only within one key, such as `tripForUser`. The parentheses of a subquery were read as a list. The whole value of a subject key was also read as free text.

**Fix.** After such a sentence, an object is not the user if its type has the noun, or if it has the subject key as a field. A subquery with a condition is skipped, unless it selects `id`. A value that is one address with an apostrophe, or in `.md`, gets no further reading.

**Rejected.** Skipping every type that is no known word for a person, as for lookups: `Sent mail for user: Employee(id=7)` would survive.

**Second attempt.** The independent check of that fix found that `Resolved identity for user: Identity(id=N)` and `Fetched row for user: Row(id=N)` now survived. One object is the user again if the noun is a result of authentication, or if its type has only words for containers. A list, `TripResponse` and an object with its own `userId` are not. Both classes are word lists, so the user's object under another noun, repeated in its type, still survives. Matching every such type would remove another rider's line for each trip or order with the erased number.

**What remains.** The `id` of the join table `promotion_users` still counts, and the first script fails in that case. `app_users` and `acme_users` have the same form and are tables of people, so any rule by the name keeps some erased person's records. `TestRowOfAJoinTableIsNoUser` is the expected failure.

**Cost.** A user object with both an `id` and a `userId` matches only by the latter after such a sentence.

**Third attempt.** The next check (`matcher_regressions`) found that `ApiResponse(id=N)` and a list under a singular noun survived. Both match again. `InsuranceClaim(id=N)` has the form of `OidcIdentity(id=N)`, and needed [another kind of rule](../decisions/text-that-only-its-meaning-assigns.md), as did the unlisted nouns.

**Tests.** `TestObjectOfASentenceOrASubqueryIsNoUser`, `TestRepresentationOfAUserMatchesAfterASentence`, `TestWholeAddressHoldsNoOtherAddress`.
