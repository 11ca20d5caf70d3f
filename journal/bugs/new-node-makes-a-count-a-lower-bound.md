# A new node made the counts of all open erasures lower bounds

**Found by** reading, as a part of [the limits of the count](../decisions/removal-count-limits.md).

**Symptom.** A collector or storage node joined while an erasure was open. Its receipt had `removed_record_count_is_lower_bound`, or no count.

**Cause.** Every boot marked the erasures through the ledger head as incomplete, because an earlier boot may have removed rows for them. A new node has no earlier boot.

**Fix.** A boot that has created its ID in an empty directory marks nothing. The number cannot rise by that: only the label changes. If the machine had a disk before, its former ID blocks the completion until it is decommissioned, which makes the count a lower bound. A directory that wipes itself still marks, because it can keep its storage.

**Test.** `TestFirstStartOfANodeKeepsTheCountExact`, which also requires a lower bound after a replaced disk and after the second boot of a new node.

**Cost.** None in time, messages or formats.
