# Word lists kept records of an erased rider

**Found by** the independent checks of earlier fixes (`matcher_regressions`) and of the clients.

**Symptom.** `Loaded subscriber for user: Subscriber(id=N)` survived the erasure of N, which 7554404 removed. `Opened claim for user: InsuranceClaim(id=N)` and row N of `promotion_users` went with N, and so did the rest of another rider's trace. In N's own trace, those two, `torvik/user:1048213` and `Database=trips;UserId=trips01` counted as other riders and stayed.

**Cause.** [Each](../bugs/object-after-the-word-user.md) [rule](../bugs/names-that-count-as-riders.md) had two results, a certain rider or none, and a list chose between them. A word that the list lacked kept a record, so three patches each moved the error to other words.

**No exact rule exists.** The texts of each pair differ only in the meaning of a word that the application chose, or not at all.

| A rider | No rider |
|---|---|
| `Loaded patron for user: Patron(id=7)` | `Loaded beacon for user: Beacon(id=7)` |
| `Loaded client for user: Client(id=7)`, in a shop | The same, for an OAuth client |
| `refreshed torvik/user:1048213`, a cache key | The same, an image |
| `promotion_users.id = 7`, the users of the promotion service | The same, a join table |

**Fix.** Matching a record, linking its trace and keeping it from another's erasure each need their own evidence. Without any, a value matches and keeps nothing.

| Text | No match | Links its trace | Keeps its record |
|---|---|---|---|
| An object after a sentence | It has its own `userId`. Or the head noun of its type is that of the sentence, and is a known entity or was just created. | Its type is an identity, a container, absent, not that of the sentence, or ends as nouns for people do | Its type names a person |
| The `id` of `X_users` | The statement shows `X_id` and `user_id` in that table | X is nothing that people usually join | X is `app`, `auth` or the like |
| `a/user:TAG` | Never | Always | A word such as `cache` or `GET`, or a UUID |

`UserId` is a login in a connection string, unless its value is a number or distinctive.

**Wrong guesses.** A comparison of three matchers on 1,692 texts, most of them from earlier checks and tests, showed that the first draft let `Session created for user: SessionData(id=N)` and `Posted payload for user: Payload(id=N)` survive. A verb therefore decides nothing for a container, and a session is an entity only as the last word of a type. The draft also made `for User { id: 7 }` uncertain.

**What remains.**

- `Loaded beacon for user: Beacon(id=N)` and row N of `promotion_users` go with rider N, but the rest of their trace stays. After `Timer(id=N)` or `club_users`, its records without a rider go too, as in 7554404.
- `Loaded patron for user: Patron(id=N)` links nothing.
- `Created patron for user: Patron(id=N)` survives. An object that is created for an existing user has a new ID far more often than not, and matching it would remove another rider's line for every such object with the erased number.

**Cost.** In an erased rider's trace that is not shared, another rider loses a record that names them only as `trip for user: {"id":7}`, in `acme_users` or as `torvik/user:48213007`. Two tests had asserted that objects such as the first are certain, and now assert that they are not. At first [a job of such records](../bugs/job-of-probable-riders.md) was not shared either.

**Tests.** `TestObjectAfterASentenceMatchesUnlessItIsAnotherEntity`, `TestBuildNumberOrDatabaseLoginIsNoOtherRider` and `TestIDOfATableThatMayJoinUsersKeepsNoRecord`. The expected failures are `TestObjectWithAnUnlistedNoun`, `TestRowOfAJoinTableIsNoUser` and `TestRiderInAKeyWithTheFormOfAnImageIsCertain`.

**Later.** The open cases are now [mentions](mentions-in-text.md), and `level_test.go` replaces their expected failures.
