# Unsent pages filled the query memory budget

**Found by** the independent check of changes.

**Symptom.** Beside one slow reader of four records of 8.3 MB, or two of pages of 30 MB, a node answered 503 to every page of 1 MB. The second case was a regression of 6a5907e.

**Cause.** A search repeats a page that is cut short, and the discarded result stayed charged until the answer was sent. A page within the budget also kept the peak charge of its merge, and could take all of the budget.

**Fix.** Both runs of a search share one reservation, which a failure releases at once. A native page returns the peak charge. It stays within the budget only if it leaves four times its size free, not counting its largest row, up to 16 MiB. Otherwise it takes the right to exceed the budget, or gets 503 if another request holds that.

**Rejected.** Only returning the peak charge: two pages of 32 MiB still fill the budget.

**Test.** `TestUnsentPagesThatFitTheBudgetLeaveMemoryForOtherQueries`, `TestUnsentPageReturnsThePeakChargeOfItsMerge`.

**Cost.** A node sends two pages of 30 MB at once, and a third gets 503. Many slow readers of smaller pages needed [a third fix](many-slow-readers.md).
