# A retry got 413 after a rule change

**Found by** the independent check of edge cases.

**Symptom.** A stored batch whose resource lists 600 driver IDs was retried after `driver.id` became a key. The answer was a permanent 413, not the first 200.

**Cause.** A duplicate is matched again to count its drops, under the same limit as a new batch. The new key put it beyond that limit.

**Fix.** A duplicate beyond the limit is filtered in halves until each part fits, and the drops and links of the parts are added up.

**Rejected.** No limit for duplicates: 1 GiB of inherited bytes can name 250 million subjects. Skipping the filter: the drops would not be counted.

**Test.** `TestRetryGetsItsFirstAnswerBeyondTheLimitOfNewRules`.

**Cost.** A record that is linked only to a naming record in another part is not counted as dropped in that arrival. It is not stored either way.
