# A UUID without dashes and a number with separators were other riders

**Found by** the independent check of the clients, with Django and `java.util.logging`.

**Symptom.** `userId=48,213,007` survived the erasure of 48213007, also in that rider's trace, and went with rider 48. So did the 32 digits of a UUID in SQL.

**Cause.** Values are compared as text, and a comma ended the first reading.

**Fix.** Such a value is also digested in its usual form. The digest of an erasure is unchanged, so earlier ones match too. The first group alone matches only where a list is as likely: two groups, or a query string, and no group with a leading zero. Without a key, only digits with the version and variant of a UUID get dashes, which spares seven of eight trace IDs a second digest.

**Second attempt.** The independent check of the fix showed that rider 731 now survived in `GET,/trips,user_id=731,200,512`. A comma before the key now allows the list. `user_id=731,732,733` stays open: the same bytes are rider 731732733, and matching 731 there would drop such lines of a million riders for ever. `TestShortIDBeforeGroupsOfThreeDigits` is its expected failure.

**Limit.** An erasure that is filed without the dashes matches only that form. The other direction would double the digests of every UUID.

**Cost.** A second digest for each such value. The change is part of matcher version 3.

**Test.** `TestReformattedIDMatches`. `FuzzText` then failed on `uid 1'000`, because its naive matcher expects the first group. It still does for erasures before an upgrade, and no longer for later ones.

**Later.** The open cases are now [mentions](../decisions/mentions-in-text.md), and `level_test.go` replaces their expected failures.
