# Links from before an alias were lost when they expired in an outage

**Found by** the work on [their expiry](retention-loses-alias-link.md), which left it open.

**Symptom.** Records from before a rule change expired while the controllers or a partition were down. A later erasure left their linked records, and its receipt had `links_lost_at`.

**Cause.** A node retained a link only after a lookup had shown that its trace is still stored, and retention must not wait.

**Fix.** That lookup only saves space. After half of the expiry delay, a node writes the missing links of all expiring traces to its queue of derived links, which needs no other node and holds its watermark.

**Test.** `TestExpiryKeepsLinksDuringALongOutage`.

**Cost.** Those traces count against the budget of 131,072 for each expiry delay, and stay in the ledger for one retention.

**What remains.** Above the budget links are still lost, and receipts say so. Only few traces span two windows, but the link rows that would tell them without a lookup have expired by then. That was [fixed later](links-expire-above-the-budget.md), without the budget.
