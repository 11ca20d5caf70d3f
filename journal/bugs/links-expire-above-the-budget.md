# Links from before an alias were lost above a budget

**Found by** the review of [their expiry](retention-loses-alias-link.md), which added that budget.

**How it showed.** On three processes, 150,000 traces named ten riders under a later alias, and had an address 110 s later. After the naming records had expired, the erasure of nine riders left 84,464 of their 135,000 addresses. No fault was needed.

**Cause.** Each link took a lookup and a month in the ledger. A node that had used its share of either deleted the records without their links, because retention must not wait.

**Fix.** Retention does not wait, and erasures do. A node writes the links that it could not look up in time to its queue of derived links, which holds its watermark, and looks them up from there. The budget and the detection of an outage are gone. Three rules bound what the budget had bounded:

| Resource | Bound |
|---|---|
| The control log | Only the links of traces that still have a record reach it. They are not replicated first: each copy of the record queues its own. |
| The ledger | Such a link expires by the arrival of its record, about one horizon later, and not after another retention. A later record of the same trace and subject replaces the entry. |
| The queue | A link is discarded without a lookup once its linked records have expired, so a backlog spans about one horizon. |

| Option | Verdict |
|---|---|
| Remove only the budget | After an outage the ledger would take every expiring trace of a common alias, for a month. Not built. |
| Do every lookup from the queue | Simpler, but each expiry would hold all erasures for its lookups. Not built. |
| The backfill marks the traces that span windows | It needs the same lookups for the whole store at once. Not built. |

**Cost.** The same run now leaves no address, and its erasure takes 9.9 s instead of 5.5 s for 2.7 times the records (one run each, on a busy machine). If the lookups are slower than the expiry, every erasure waits for the backlog, at worst about one horizon, and each search after a rule change reads those files. That needs an alias on most traces of a large cluster, and was not measured. The read of the expiring records no longer ends at the expiry delay. A file of derived links has the arrival in a field that release 0.4.0 ignores.

**What remains.** A node that cannot read the records, or write their links, still has receipts state a loss.

**Tests.** `TestExpiryKeepsLinksAboveTheBudget` was the expected failure, and now has lookups of three times the delay. `TestExpiredLinksLimitTheWatermarkAndSurviveAPowerLoss`, `TestBacklogOfExpiredLinksEndsWithTheirLinkedRecords` and `TestRetainedLinkOfAnExpiredRecordExpiresByItsLatestArrival` cover the rest.
