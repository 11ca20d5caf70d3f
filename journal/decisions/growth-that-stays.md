# Growth that stays, and what prevents its removal

Release 0.4.0 listed these as known bugs or leads.

| What grows | Size | Verdict |
|---|---|---|
| Attestations in later receipts | 150 bytes to 1.2 KB for each attested disk | Stays. A receipt must list every disk that did not acknowledge and may hold the subject. A disk that is wrongly attested, lost or stolen keeps its records beyond any retention, and the cluster no longer knows whose they were. So no later receipt can omit it. A count with a digest would keep the size constant, but a receipt could then no longer be read by itself. |
| Digests of downloaded subjects | 20 bytes for each subject of a part | Stays, by [the earlier argument](keyed-digests-that-stay.md#downloaded-identifiers-open): a subject can be erased at any later time, and its receipt must name the download. |
| Entries of ended exports | About 400 bytes each, beside their audit events | Stays. The URL of a part must be 410 for ever, and the status must list its downloads. [The scans](../bugs/scans-of-ended-exports.md) no longer decode them. |
| The series of a PromQL request | Up to 96 MiB for each GiB, in 2 requests | Bounded, with a 422 beyond. The engine of Prometheus expands every selector into a list of series before it evaluates any, so streaming needs another engine. Not tried. |
| The shared reads of the ledger head | | Already fixed: one goes with its last caller. |
| Ledger entries of expired links | | [Fixed](../bugs/ledger-grows-with-expired-links.md) on the controllers and in backups. |
| The tombstone journal of each node | 20 bytes for each link entry, 1.7 MB a day at one a second | [Fixed](../bugs/journal-grows-with-expired-links.md). |

## A peak of 1.1 to 1.2 GiB under ingest

It did not reproduce in memory cgroups of 1 GiB. In [the runs with several floods at once](../bugs/erasure-files-beside-other-limits.md), the two nodes that took only their share of the ingest overload, of the large batches and of the reads stayed within 740 MiB of anonymous memory. The guess is that the earlier figures come from nodes with a higher Go memory limit, where the heap may be twice the live data.
