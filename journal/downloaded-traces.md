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

## What remains

A link is unknown if retention had removed it by the time of the download, or if a recovery lost it. The second sets `links_lost_at`. A link that arrives after the completion cannot change a receipt.
