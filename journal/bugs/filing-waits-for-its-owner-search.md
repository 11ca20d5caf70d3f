# A filing waits for its search for shared traces

**Problem.** After a rule change, a filing [first invalidates the stored owners of newly shared traces](owner-before-an-alias.md). After a failure or 3 s it was filed anyway. With both storage nodes down, that removed the summary of a job with ten riders, on real processes. One mean rider of day 30 had taken 1.4 s, so a large batch needed no fault.

| Option | Verdict |
|---|---|
| A 503 after the timeout, and a new search at each retry | A subject whose search exceeds the timeout could never be erased. |
| Search in chunks, file those that have ended, and give the other requests a 503 | The first plan. It has the same defect for one large subject. The response to a batch with a key is stored, so its replay would repeat the 503 for ever. Existing programs also take the error of one request for final, and retry only a whole call. |
| Accept the erasure, and append its tombstones after the search | The 202 promises that no later read returns the subject. Masking without removal needs a second tombstone view. |
| A 503 for the whole call, while the search continues for its retry | Chosen. |

The leader keeps each search under the hash of its subjects and the rule version, until 10 minutes after its last attempt. It searches 1,024 digests at a time and repeats only a failed chunk. Chunks take turns, so a single filing passes a large one. An election starts the search again.

Two kinds of filing need no search, and would otherwise have become unavailable: the replay of an idempotency key, and a filing after a recovery of the controllers, whose rule change changes no key.

**Cost.** For one retention after a rule change or a new matcher, a filing gets 503 while a shard from before it has no readable copy, or a partition with unregrouped rows from before it has no leader. The subject stays readable meanwhile. Such an erasure could not have completed before either.

**The expiry of an invalidation.** A trace that is shared only under an account key gets a link tombstone that removes no owner, and only states that key for the erasure that follows. A link tombstone expired once every consumer had acknowledged *it*. A node that stopped between the two entries for 12 hours therefore applied the erasure without it. `TestInvalidationOutlivesTheOutageOfAConsumerThatLacksItsErasure` showed the expiry.

| Option | Verdict |
|---|---|
| Store the sequence of the erasure in the batch | It is not known until the filing, which may never come. |
| Expire nothing while any erasure is open | Under steady erasures one always is. |
| Record the head when a batch becomes due, and expire it once that head is acknowledged | Chosen. It changes no format. During an outage it keeps at most one more horizon of link tombstones. |

A search whose first invalidation is older than the horizon is repeated, so that the erasure precedes that head.

**Tests.** `TestFilingIsRefusedWhileItsOwnerSearchFails`, `TestRetriesOfALargeFilingShareOneOwnerSearch` and `TestFilingRepeatsASearchWhoseInvalidationsHaveExpired` failed before. The scenario `owner-before-an-alias-without-storage` was an expected failure.
