# A null bound shifted the buckets of a histogram

**Found by** the independent check of clients.

**Symptom.** `"explicitBounds": [null, 10, 100]` got 200 and was stored with two bounds for four buckets.

**Cause.** The converter skipped null elements of every list. In a list of numbers the index is the meaning.

**Fix.** A null in a list of numbers rejects its data point, which `partial_success` reports. That covers bucket counts too. Guessing an infinity was rejected: `JSON.stringify` also writes NaN as null.

**Test.** `TestNullInAListOfNumbersRejectsItsRecord`.

**Cost.** None.
