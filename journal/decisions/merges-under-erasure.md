# Merges under erasures

## Problem

On 100 one-core machines, erasures took a median of 11.7 s and up to 31 s once merges had begun, against 2.6 s before. We reproduced a storage node on one core, with 7 partition replicas, 220,000 records/s, searches and an erasure every 4 s. Its counters and the code gave five causes.

1. The output of a merge held the watermark back from the first erasure of one of its rows. After 10 s the merge was abandoned, and the next were half the size. A merge of 8 Mi rows takes 4 s on an idle core, and took 9 to 22 s on this one.
2. Every partition reached 128 segments at the same time, and a node runs one merge at a time.
3. A replica waited 30 s for the merge of its peer, which was queued behind the others, and then merged the same rows itself: 5 times in 50 s.
4. The copy of a merged segment held the watermark back too, and was discarded after 10 s.
5. A merge kept the core for Go's 10 ms, while a scan yielded after a few pages. The removal of 128 inputs also held the lock that each pulled segment needs. These two were found by reading, and not measured.

A wrong guess: "50 GB of merges pending" looked like a backlog. That figure counts every segment that an idle store would merge, and 154 replicas just before their first merge hold 30 to 43 GB.

## Options for the merge

| Option | Result |
|---|---|
| Merges of 2M rows, which end within seconds | Four times the segments for every later erasure and lookup. Not built |
| Merge into memory, scrub, then write | 280 to 512 MB for each merge. Not built |
| Remove rows from the unfinished output | A second scrubber, for the writer's dictionaries, witnesses and indexes. Not built |
| **Mask the pages** | Built |

A page with the fingerprint of a new tombstone is moved to memory and zeroed on disk, so the draft is clean after one fsync. The finished file is then scrubbed by the ordinary scrubber, through a file wrapper that keeps the masked blocks and everything derived from them in memory. The writer needed one callback, and the count index, which was added at the same time, needed no change. The rewrite of a backfill uses the same code.

A copy could not use this, because the receiver does not know the pages before the end. But the donor already sent again what a scrub had changed. It now does so at once, and follows it with the new sequence.

## Spreading

Shortening only the first merge of each partition loses its effect after an idle merge or at the full hour. Instead, a hash of the partition and the first offset scales every merge by 0.75 to 1.25, and a hash of the partition shifts its hours. Both replicas compute the same sizes without a message, and the mean size is unchanged.

## A failure

We raised the wait for the peer to 2 minutes. A fault run with a rebuilt replica then stalled erasures for 70 and 93 s after a rule change: the replica waited for a merge that its peer never planned, and its backfill was queued behind that. The peer now refuses unless it plans the merge, and a rule change ends the wait.

## Measurements

Two storage nodes on one core each, four partitions, 600,000 records/s for 78 s, an erasure every 2 s, a lookup a second and a search every 5 s, on an otherwise idle 32-vCPU AMD EPYC guest. The commits ran alternately. A selective export of about 240 rows started at 58 s.

| Three runs each | Before (`7e759e2`) | After (`5c44724`) |
|---|--:|--:|
| Slowest of 39 erasures, s | 22.3, 10.1, 9.9 | 4.2, 4.1, 4.1 |
| Median erasure, s | 2.9, 2.4, 2.4 | 3.3, 3.4, 3.1 |
| Merges that ran although it was the peer's turn | 4, 1, 3 | 0, 0, 0 |
| Elapsed time of merges on both nodes, s | 36, 19, 33 | 18, 14, 18 |
| Selective export, s | 22.7, 11.5, 14.4 | 2.1, 2.1, 2.1 |

The second commit also has changes to ingest and to scans, and the changes above were not timed one by one. The export owes much of its gain to the stored page lists of rare services. The median erasure rose by 0.4 to 1 s, and the median time until a record is queryable rose as much; we did not isolate the cause.

## What is left

Writing a group index still delays the sweeps of its store by up to 10 s, once in 64 final segments.
