# Separately merged copies needed `recover` although no row was lost

**Found by** the work on [damaged files](../decisions/damaged-files.md), which left it as a known issue.

**Symptom.** Two copies with different page layouts each had a damaged page with an erased row. Together they had every other row, but reads failed until an operator had accepted a loss.

**Cause.** A damaged page keeps its erased rows, which the other copy has removed. So fewer rows come back than are unreadable, and page numbers cannot be compared.

**Fix.** The summary frame of a page has the positions of its rows, and the damage is usually in the larger detail frame. Each copy now reports its unreadable positions, and only a row that is unreadable in all counts as lost. A peer counts only if its segment covers the same offsets. It is then trusted about removed rows, as it is when its whole segment is copied.

**What is left.** If a summary is damaged, nothing tells which rows the page had. A row that is in both damaged pages and one that the other copy has erased then give the same counts. So the operator must still accept a possible loss.

**Tests.** `TestSeparatelyMergedCopiesWithErasedRowsRepairEachOther` and `TestSeparatelyMergedCopiesReportTheRowsThatBothHaveLost`. Expected failure: `TestSeparatelyMergedCopiesWithDamagedSummariesRepairEachOther`. It has not run on real processes.

**Cost.** A damage report has up to 100,000 positions. Above that, the earlier bounds apply.
