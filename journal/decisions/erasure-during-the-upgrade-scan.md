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

## Links that release 0.4.0 has stored

A naming record with the field of OTLP has a link row or an owner from release 0.4.0. That decides at once, without the values that were in no trace then, and it now also takes the moved records that name nobody. In the run of 96 traces, 12 to 16 records of other people went that way during the scan, and 0 to 6 after it.

**After the scan,** a filing found no cause to release such an owner once its link rows had expired: the moved records carry no owner. It now reads the earlier records of every trace of its subjects, 32,768 traces at a time, and releases the owners of the shared ones. `TestValuesOfMovedRecordsShareATraceWhoseLinkRowsHaveExpired` lost the record of a job before. The run of 96 traces was not repeated.

That read was first rejected for its cost. For a rider with 10,000 traces, a cluster of three nodes in one process used this CPU time, in three alternating runs on a busy machine. It applies for one retention after the upgrade.

| | Filing | Until the completion |
|---|---|---|
| Before | 116, 31 and 30 ms | 570, 654 and 598 ms |
| Now | 66, 59 and 82 ms | 707, 655 and 631 ms |

**During the scan** no index has the values, so a filing can only read all unscanned data, wait for the scan, or release every owner and leave the decision to a later search. The second leaves the rider readable for days. The third was first rejected by reading, and is [now built](deferred-links.md).
