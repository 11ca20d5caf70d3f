# One slow reader made its node refuse other queries

**Found by** the independent check of clients.

**Symptom.** While one client read a page of 30 MB at 128 KiB/s, other large queries on its node got 503.

**Cause.** Since c0c8bb5 the charge of a search lasts until its answer is sent. The page was charged five times its size, although its JSON is now sent in pieces. So it held the only right to exceed the budget, and also kept what it had taken from the budget before.

**Fix.** A request that exceeds the budget returns its charge. A native search is charged for its rows and the JSON of the largest. If it has exceeded the budget while merging, it moves back into it when that leaves a quarter free.

**Rejected.** Only returning the charge: every other answer above 13 MB would still be refused.

**Result.** Beside such a reader, 8 of 8 pages of 30 MB got 503 before, and none after.

**Test.** `TestUnsentLargePageLeavesMemoryForOtherQueries`.

**Cost.** The budget can be full beside the request that exceeds it. Large pages that fit the budget could still fill it: see [the second fix](unsent-pages-fill-query-memory.md).
