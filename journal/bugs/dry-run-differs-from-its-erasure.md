# A dry run differed from its erasure in three ways

**Found by** `TestPreviewsMatchTheirActions`, which sends random traces through dropped services, spills and rule changes, and compares each preview with what its action then does. It has no model of the rules.

| Symptom | Cause | Fix |
|---|---|---|
| Exactly 7, and the erasure removes 8; in 3 of the first 4 seeds | The links were read through a flush, and the records as by any query, which may lack the last seconds | Every read of the dry run reaches the offsets of that flush |
| 1 kept trace, and the receipt has 2 (seed 6) | The only record with the address was dropped, in a trace with nine addresses. The owner list has a marker in its place, so the dry run knew no key to decide for. A shared trace without a stored record was not seen at all | The link rows of such traces are read once more, for the displaced subjects |
| "At least 35", and the erasure removes 13 (seeds 29, 32 and 70) | The read of the links had timed out, after a rule change while storage was full. The stored records then link a trace that dropped values share, so the count is no lower bound | It has `linked_count_is_estimate`, and the command and the console say so |

| Option | Verdict |
|---|---|
| Raise the offsets that the node remembers for all its reads to the flush | Less code, but a dry run would then make other clients' queries wait or fail. The offsets travel in the context of the request instead. |
| Report at least 0 linked records when the links are unread | True, but it hides the size of an erasure during a whole upgrade, and for the subjects with the most traces. |

**Cost.** The counts wait for the flush, for up to 7.5 s if a partition has no leader. One more read for a row that has a shared trace. One field in the response.

**Tests.** Seed 1 of that test, and `TestDryRunCountsASharedTraceOfDroppedRecordsOrIsAnEstimate`. Seeds 1 to 100 pass, with 600 erasures.

**The other previews.** The same test shortens the retention and stops nodes after `safe-to-stop`. Neither differed from its action. The product has no further dry run; the review of the console is that of the erasure.

**Not found by it.** The test files one row at a time. The totals of a file add its rows, so a record of two of them counts twice. The command now says so.
