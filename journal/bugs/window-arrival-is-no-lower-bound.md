# A search skips a window with records from before a rule change

**Found by** an independent tester (a model), on real processes.

**Symptom.** An alias made a job's trace shared, and erasing one of its eleven riders still removed its summary. It took a merged backlog or a controller outage before the round of that trace.

**Cause.** A search read the earlier records only in windows whose `OldestArrival` preceded the rule change. That time is no lower bound: a merged segment counts with its newest row, and an arrival of an outage is replaced with the time of its round.

**Fix.** The layout already has the round that took the last row from before the newest rules. Searches, filings and exports now read every window through that round, and all windows until it is known. The lookup before an expiry, which has no such round, allows for the span of a merged segment. Retained links and shared traces stay for a further tenth of the retention, because a `window` above an hour keeps records that much longer; that case comes from reading.

**Rejected.** Storing the oldest row's arrival in the window. It does not cover the outage, and a merged backlog would close a window after every round.

**Cost.** None outside a backlog. The ledger keeps retained links 3 days longer at the default retention.

**Test.** The scenario `shared-trace-of-a-controller-outage`. Without the round, its summary is erased.
