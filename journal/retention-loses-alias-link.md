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

**Cost.** Only after a rule change, which includes an upgrade of the matcher, and for one retention and horizon.

- Each copy of each expiring record is decoded and matched. Three runs over 400,000 generated records in memory, on a loaded machine, gave 0.94 to 1.26 million records/s in one goroutine. A node reads two shards at once.
- Each 32,768 collected traces cost one call to every partition leader and one lookup on every storage node. That was not measured, and a large cluster with a common alias will probably not keep up.
- Expired files stay up to an hour longer, or a tenth of `retention`. Shards are hidden from reads meanwhile, segments are not.
- Without rounds, a trace that spans partitions is often retained, because each expires by itself.

**What remains.** Retention must not stop, so after that hour, or 10 minutes of failed lookups, the node logs an error and deletes the records. `TestExpiryKeepsLinksDuringALongOutage` is the expected failure. From reading: only the retained values count towards a shared trace, not those that expired before the rule change or with an owner.

**Tests.** The scenario `linked-record-outlives-aliased-record`, and the same `-without-rounds`, each failed in 3 of 3 seeds before the fix and in none with it. `expiring_links_test.go` covers the selection and the timeout, and `TestExpiredRecordKeepsItsLinkUnderALaterAlias` is now strict. On three processes, the addresses of two erased riders stayed before the fix, and only those of two other riders with it.
