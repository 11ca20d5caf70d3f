# Downloads whose rows are linked later

## Problem

A download records the subjects and owners that its rows had when they were read. A receipt omitted the download if the export ended before the erasure, and the root span that names the rider arrived:

1. before the export, but after its children were regrouped;
2. after the export was read or had ended, with its children regrouped; or
3. after the export was read, but before its children were regrouped. That is no late link, so its link row expires after 13 hours.

The history checker exempted these cases. Without the exemption, 2 of 30 seeds failed before the fix, and none of 60 after it.

## Options

| Option | Result |
|---|---|
| The export looks up regrouped rows without an owner, or the link shards send it their late links | Fixes only case 1. Not built |
| The holder looks its traces up when the export ends | The root can come 12 hours after a deletion, and the holder can be lost. Not built |
| List a download as unchecked if its rounds overlap those of a late link of the subject | With 1% late links the mean rider has about one an hour, so most receipts would list most exports. It also misses case 3. Not built |
| Keep the traces in the ledger for ever, and compare link tombstones with them | Grows by the trace, and misses case 3 once the link row has expired. Not built |
| **Keep them until no link can arrive, then replace them with their subjects** | Built |

## Design

A holder already has the sorted 8-byte hashes of the traces of each part. It commits them with the subjects, before the first byte, as *trace sets*.

- **While a set exists**, each new link tombstone is compared with it. The leader does that before it proposes a link entry, to keep the work out of the apply loop. The two commands each compare what the other may have missed, so their order does not matter.
- **After 13/12 of `link_horizon`**, the leader reads the link rows of the traces, records the subjects that the ledger lacks for this download, and deletes the set in the same command. No erasure waits for that. Until then the links after the export's round do not expire.
- **Retention** can remove a link row earlier, so the windows that are close to it are also read within seconds of the download.

A hash does not say what its rows name. A row without a subject or an owner is linked to every subject of its trace, so its set gives `downloaded_exports`. Any other row may name a second rider or a driver, so its set gives `unchecked_exports`. Telling those apart would need the keys that each row names, which a part does not keep.

## Cost

Ten million lean spans to Parquet, downloaded, on two clusters of three processes with `GOMAXPROCS=4`, alternately, at a load average of about 35 from other jobs.

| | Before | After |
|---|--:|--:|
| Elapsed, s | 11.5, 15.8, 15.6, 16.2 | 15.5, 15.7, 16.0, 15.7 |
| CPU-s of the cluster | 48.9, 75.3, 75.3, 76.2 | 67.8, 78.5, 72.7, 74.2 |
| Ledger backup after the four downloads, MB | 26.2 | 75.9 |

The medians differ by less than the noise; the first run is an outlier whose cause was not isolated. A download adds 12.4 MB to the ledger for 13 hours, and each link command reads all sets once.

With `link_horizon: 60s` and 1% late roots, the final lookup of one such download took about 2 CPU-s, and the ledger backup fell from 19.6 to 7.1 MB (one run). It is not measured on a large store. It is the second read of [discovery](discovery.md), for 1.5 million traces instead of one rider's 1,000 to 2,000, so by estimate it costs as much as that read for a thousand erasures.

## The lookups fell behind retention

On 185 nodes at f8cba4b (3.1 million records/s, `retention: 12m`, `link_horizon: 3m`, no fault), 1 of 119 receipts lacked an export that was downloaded 17 minutes before the erasure. That history was not kept.

The leader looked up one set at a time. Under load, with erasures arriving, each lookup waits for the next cut of every partition, about 2.5 s, and the leader then paused as long. A part has up to two sets, each with at least two lookups, and an export has 16 parts if its count times out. By estimate, one small export thus took 5 minutes, and one arrived every 50 s. A set keeps links from expiring, but not their window from retention. The measurement above missed this, because it counted CPU time for a single download.

Wrong guesses, dismissed by reading: partial owners on rows that are not yet regrouped, a link in a round that the export does not pin, and a lookup by hash that misses the first row of a page. The checker was right.

Now all due sets share one early and one final lookup, of about 262,000 traces each. The two alternate, so a backlog of final lookups does not starve the early ones.

The table counts runs of `tombline-load verify --erasure-rate 1 --export-rate 1` with that violation, on three processes with `link_horizon: 20s`.

| `cut_interval` | `retention` | Duration, batches/s | Before | After |
|---|---|---|--:|--:|
| 500ms | 80s | 170 s, 40 | 0 of 4 | not run |
| 2s | 80s | 170 s, 40 | 0 of 3 | 0 of 3 |
| 5s | 60s | 240 s, 60 | 2 of 3 | 0 of 3 |

In both failures the naming record was sent within 2 s after the creation of the export, and the erasure came 75 and 90 s later. So few runs prove little; `TestSlowLookupsOfManyTraceSetsPrecedeRetention` fails without the change. The large run was not repeated, so its cause is inferred.

Default settings were affected only for link rows that reached their 30 days while the queue lagged: minutes after a download, or without bound from an estimated 270 exports of 16 parts a day.

| Other option | Why not built |
|---|---|
| Retention waits for the lookups | One unavailable partition would then keep all expired records |
| List the download as unchecked in every later receipt if a window expires before its lookup | It closes the gap below, but with hourly windows about 1 in 500 downloads, by estimate, would be in every receipt for ever |

## What remains

Retention could remove a link before its lookup, until [link shards were kept](../bugs/export-outlives-its-links.md) and [storage replicas asked first](../bugs/links-expire-without-rounds.md). A link that a recovery lost is unknown, which sets `links_lost_at`. A link that arrives after the completion cannot change a receipt.
