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

**Still open.** The records stay if another writer takes the freed space first. `TestRecordsExpireWhileAnotherWriterTakesAllFreedSpace` is the expected failure. Writing into the reserve's own blocks would end that race, but the filesystem interface cannot truncate the rest; it was not built. The 128 bytes for a link row are an estimate, which rows with many owners can exceed.

**Cost.** 64 KiB for each replica, plus at most the size of its largest segment, [now also while rounds keep up](disk-fills-before-its-reserve.md).

**Tests.** `TestRecordsExpireOnAFullDiskAndKeepTheirLinks`, and `TestRecordsExpireOnFullDisks` on real processes.

**Later.** A node requires a volume to which no other program writes, and the delay is a stated limit. `TestRecordsExpireWithTheirLinksIfAnotherWriterTakesAllFreedSpace` asserts it. A node does not check its volume, because trials and tests share one, and the cost is only a delay.
