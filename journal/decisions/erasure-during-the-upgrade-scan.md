# An erasure during the upgrade scan

**Problem.** [No lookup of a trace is complete](../bugs/erasure-during-the-upgrade-scan.md) until the scan has moved the records with a trace ID in text. That is projected to take hours to days, so every large cluster files erasures meanwhile.

The options were compared by reading the code.

| Option | Result |
|---|---|
| Refuse filings during the scan | The rider stays readable for days. |
| Resolve the IDs in each search | Each search reads all data that is left. |
| All discovery waits for the scan | Reads wait for discovery, so they would fail for days. |
| Derived links wait for `backfilled_version` | A deadlock: they hold that version back. |
| **A node reports its unscanned segments in each read of records** | Chosen. It is exact for the copy that was read, and the scan needs no link, so it ends. |

Only the search for derived links waits, because no read depends on it, and its erasure already waits for the scan. Each store would repeat it every second, so the leader admits one a second until one succeeds. Those stores acknowledge nothing meanwhile, so `needs_operator` takes the scan of any node for their progress.

My first test of the expiry passed without the fix: the derived link of its naming record held every acknowledgement. It now drops that record.

**Cost.** Linked records that only a removed record links are readable until the scan ends. Their derived links stay on disk, those of moved records also in the control log, and become link tombstones together at the end. No link tombstone expires during the scan. None of that is measured at full size.

**What is left.** A naming record with the field of OTLP has a link row or an owner from release 0.4.0. That decides at once, without the values that were in no trace then, as 0.4.0 would have, and it now also takes the moved records that name nobody. After the scan only a stored owner does, if its ID was in hex or its link rows have expired. In the run of 96 traces, 12 to 16 records of other people went that way during the scan, and 0 to 6 after it. An owner could be released only by reading every trace of a subject at each filing. `TestIdentityInATextTraceVetoesAStoredLink` is an expected failure.
