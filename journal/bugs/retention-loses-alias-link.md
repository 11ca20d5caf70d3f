# Retention removed the only evidence of a link under a later alias

**Found by** the work on [the same loss through an erasure](other-erasure-loses-alias-link.md).

**How it showed.** A record named a rider under a key that became an alias later, and then expired. The erasure of that rider left the address in a later record of the trace.

**Cause.** A backfill writes no link rows, and retention deleted the record without reading it.

| Design | Verdict |
|---|---|
| The backfill writes link rows | We had taken this for the only fix. It needs a row for every trace of a common key. Not built |
| Keep the expired windows for one more horizon, hidden from reads | It exceeds the retention by 12 hours, and the hidden records then outlive their naming records. Not built |
| Retain every missing link in the ledger | An entry for every trace of a common key. Not built |
| Retain those whose trace has a record that has not expired | Chosen. Few traces span two windows |

**Fix.** While expiring records may precede a rule change, a node reads an expired row shard or segment before it deletes it. It collects the named subjects that neither an owner nor a link row of the same store shows, and looks their traces up in the partitions and in the windows of the next horizon. Each trace that it finds gets a retained link, as if an erasure had removed the record.

**The review of the first version**, by a model that had not written it, found these by reading:

| Defect | Correction |
|---|---|
| Nothing limited the lookups or the ledger. At 14 billion traces in 12 hours, an upgrade from e9dc277 asks for 71,000 lookups an hour, each on every node, for a month. Without rounds, most traces become ledger entries | A budget, after which a node gives up at once. It allows about 47 million traces in 30 days with two copies |
| The scan took two whole cores beside ingest | It shares the limit of merges |
| A job with 8 riders under `user.id` and one under the alias retained only that one, whose erasure then removed the summary. Before the fix it stayed | A search counts the stored owners of the records that it reads |
| The link shards of a window went before its row shards, so an erasure could complete with a late-linked record on disk | They stay for the expiry delay |
| After `retention` was lowered, a node read weeks of records before it freed their space | It skips those whose linked records have expired too |
| With a retention of 30 s, a node gave up after 3 s, less than a failover | The delay is at least a minute |

**Cost.** Only after a rule change, which includes an upgrade of the matcher, and for one retention and horizon.

- Each copy of each expiring record is decoded and matched. Three runs over 400,000 generated records in memory, on a loaded machine, gave 0.94 to 1.26 million records/s in one goroutine. A node reads two shards at once.
- Each 32,768 collected traces cost one call to every partition leader and one lookup on every storage node. That was not measured, and a large cluster with a common alias will exceed the budget.
- Expired files stay up to an hour longer, and segments that expire during an earlier scan twice that. Shards are hidden from reads meanwhile, segments are not.
- Without rounds, a trace that spans partitions is often retained, because each expires by itself.

**What remains.** Retention must not stop, so after that hour, 10 minutes of failed lookups or its budget, the node logs an error and deletes the records. `TestExpiryKeepsLinksDuringALongOutage` is the expected failure. An expired record whose only link was under the alias, in an expired shard of a faster node, also stays on disk until its own node has read it. No read returns it.

**Tests.** The scenario `linked-record-outlives-aliased-record`, and the same `-without-rounds`, each failed in 3 of 3 seeds before the fix and in none with it. `TestExpiryLookupFailsUntilItsBudgetIsRefilled`, `TestStoredOwnersCountTowardsASharedTrace` and `TestWindowBeforeARuleChangeKeepsItsLinksForTheExpiryDelay` cover the corrections. `expiring_links_test.go` covers the selection and the timeout, and `TestExpiredRecordKeepsItsLinkUnderALaterAlias` is now strict. On three processes, the addresses of two erased riders stayed before the fix, and only those of two other riders with it.
