# A full disk kept expired records

**Found by** reading, during [the runs on small disks](recovery-under-load.md). It is a regression of [keeping link rows](link-expires-before-linked-record.md), and was never released.

**Symptom.** A storage replica on a disk without a free byte kept all its records after `retention`, until their link rows expired too: up to 13 hours.

**Cause.** Retention writes a segment with only the link rows before it deletes the expired one.

**Fix.** A replica keeps a file of zeros that is large enough for those rows. After `ENOSPC`, retention deletes it and tries again at once. Each rewrite then frees space for the next, and the file is created again.

| Rejected | Why |
|---|---|
| Drop the whole segment | An erasure would miss its linked records |
| Delete first, with the link rows in memory, or overwrite in place | A crash loses links, and both replicas expire at the same time |
| Scrub the records | It needs a redo log and frees nothing |

**Left at first.** The records stayed if another writer took the freed space first. The 128 bytes for a link row are an estimate, which rows with many owners can exceed.

**Cost.** 64 KiB for each replica, plus at most the size of its largest segment, [now also while rounds keep up](disk-fills-before-its-reserve.md).

**Tests.** `TestRecordsExpireOnAFullDiskAndKeepTheirLinks`, and `TestRecordsExpireOnFullDisks` on real processes.

**Later.** The delay was first declared a limit, and is now fixed. Retention renames the reserve and writes the link rows into its blocks. The expired segment is then shortened, zeroed and becomes the next reserve, so no block that is needed is ever free. A segment tolerates trailing zeros, so this needs no truncation where the filesystem has none. Deleting the reserve remains the second attempt, for a copy-on-write filesystem or a reserve that is too small. `TestRecordsExpireIfAnotherWriterTakesAllFreedSpace` kept 180 spans before. It costs one more write of the size of the reserve for each segment, on a full disk only.
