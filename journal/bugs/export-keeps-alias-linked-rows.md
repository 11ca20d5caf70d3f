# An export kept the rows that a later alias links

**Found by** the independent check of the core.

**Symptom.** A record names a rider under a later alias. After retention had removed its trace from storage, the erasure took that record out of an export and left the address.

**Cause.** Exports took their owners from link rows and rounds, and a backfill writes neither. Only a store derived the link, from a record that it still had.

| Option | Verdict |
|---|---|
| Derive links from the rows of the export | The naming record can have another signal or miss the filter. Not built. |
| Look the owners up in the stored records | Chosen for exports after the rule change. |
| Look them up again at a rule change, and rewrite every part | The holder would need storage to acknowledge a change. Not built. |
| Fail an earlier export once retention can remove a record | Chosen. Until then the derived links of the stores reach it. |

**Fix.** While records from before a rule change are stored, an export reads what a search reads for each of its traces: link rows, records, derived links and [retained links](other-erasure-loses-alias-link.md). Rows that have owners are looked up too, because a session can be their only one. A trace that those values make shared gets none.

**Cost.**

- For one retention after a rule change or an upgrade, exports of spans and logs read their traces twice, and probe every older row shard for each batch. An export of 500,000 records in 100,000 traces took 1.5 to 2.2 s after an alias and 0.9 to 1.2 s before it (three runs each, not alternated, three nodes on a loaded machine). The probes grow with the number of shards, and were not measured on a large store.
- A cluster that is older than its retention fails its existing exports of traced rows at a rule change.
- Each export of spans or logs starts with one more call to the controller leader.

**Test.** `TestExportLosesRowsThatALaterAliasLinksAfterTheirExpiry`.
