# Stalled request bodies took a node beyond 1 GiB

**Found by** the independent check of [the fix for slow uploads](slow-uploads-of-several-senders.md).

**Symptom.** 2,000 stalled erasure files of 1 MB took 1,448 MiB, and as many counts 869 MiB. They now take 235 and 251 MiB.

**Cause.** Only the connection limit bounded the bodies that were being read. That fix had removed the one exception, for files.

**Fix.** JSON and form bodies charge what they have received beyond 4 KiB to one budget, and get 503 while it is used up.

**Second attempt.** The independent check of the fix used up the budget with a query token, and erasure requests got 503. Those now have their own.

**Cost.** Bodies above 4 KiB get 503 while stalled ones use up their budget.

**Test.** `TestStalledBodiesTakeBoundedMemory`.
