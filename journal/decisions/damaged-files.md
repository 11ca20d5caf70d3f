# Damaged files

## The problem

One flipped bit in each copy of a segment, in different pages, failed every query of the partition whatever its time range, blocked every erasure, and stopped a rebuild at that segment. `recover` refused, because both replicas were up. The unit of damage and of repair was the whole file.

Verification read a fixed 8 MiB/s, which is 34 days for the recommended node, and began again with the newest segment at each restart.

## Repair from damaged copies

| Option | Why not |
|---|---|
| Copy the damaged bytes from the same offset of the other file | Copies are rarely identical. Each replica patches in its own batches, and merges can end at different offsets. |
| Correct a single bit from its CRC | It does nothing for a sector. For other damage to a 16 KiB frame, 2^17 / 2^32 of the cases would be "corrected" into wrong data. |
| Parity pages | Every scrub would have to rewrite the parity, which also holds erased bytes. |
| **Unite the readable rows by position and write a new segment** | Chosen. It costs one re-encoding of the segment on each holder, and reuses the draft, floor and mask of a backfill, so I7 needs no new argument. |

These were compared by reasoning; only the last was built.

The hard part is the proof that nothing is missing, since a silent loss is worse than an outage.

- The first idea was to count: the header states the rows, so the other copy must supply exactly the difference. That fails in the most likely case. An erasure is what finds the damage, and the other copy has by then removed that rider from its intact version of the page.
- Page numbers never change under patches. So copies of one written file, recognized by a hash of the header fields that no patch touches, are complete together if no page is damaged in all. That fails for files that were merged separately.
- Both bounds are computed and the lower one counts. Separately merged files whose damaged pages have both met an erasure need [a third bound](../bugs/separately-merged-copies.md).

A damaged dictionary block makes nearly every row of its copy unreadable, so at row level it collides with any damaged page of the other copy. Donors therefore also send their dictionary blocks, which stay in memory. A row whose dictionary entry is blank is dropped as erased: without its resource, a phone's row would match no tombstone.

## Consent to a loss

`recover` accepts a loss by a random ID that the replica has reported with its bound and the replicas that it consulted. A range of offsets in the map would also have covered later damage.

The first version accepted the report of every replica. On real processes, `recover` reported at most 300 records, the damaged replica was deleted a moment later, and the new replica, whose gap had no bound, gave up all 20,000. Now only the replica with the lowest bound gets consent, and the others copy its result.

A rebuild may now skip a corrupt range, so a replica with a gap can be caught up. The planner would then have released the last holder; it could already release an intact replica beside two corrupt ones. Corrupt replicas no longer count.

Storage does not skip a corrupt spill segment, because the spill would drop it with its readable rows. It adopts the spill's floor, so that erasures pass.

## Verification

One limiter for the node, with a rate that follows its size, lets small stores that are due daily starve a large one. Each store paces itself: its share of 8 MiB/s, or its size in 3 days. In the test, a store that needs two weeks at the configured rate and restarts every 12 hours finds 3 of 3 flips in a week. Without the scaled rate it finds 1, and without the stored progress 1.

## Other files

| File | A flipped bit caused | Now |
|---|---|---|
| `redo` without patches, 9 bytes | every segment of the store counted as corrupt | its length proves that it held no patch |
| `identity` | no start, so erasures blocked until an attestation | a mirror file |
| `identity.generation`, newer slot | a false rollback, and so a wipe | a mirror of each slot, under the same fsync |
| tombstone run or journal, while running | the process exited | a restart within the process |
| segment header, at a restart | stamp 0, so the node never counted as serving | only intact segments count |

The simulation derives the kinds of files from the disk, so a new kind is drawn without a change. A uniform offset would mostly hit the zero padding of generation slots and run blocks, so four of five flips avoid padding.

## The mirror and idle writes

With the mirror, an idle node was charged 0.52 MB/s of writes (`write_bytes` of `/proc/PID/io`) against 0.07 before. The guess was more fsyncs, but `strace` counted 3.9 a second in both builds, all of `identity.generation`, and no other. Each update was charged exactly 128 KiB: writing the whole file at its creation had cached it as one large folio, and the kernel charges a dirty folio as a whole. The file is now evicted from the page cache after it is opened, so an update dirties two pages.

| Three idle nodes, 30 s | Charged for each node | fsyncs |
|---|--:|--:|
| e9dc277 | 73 kB/s | 3.9/s |
| With the mirror | 516 kB/s | 3.9/s |
| With the eviction | 33 kB/s | unchanged |

In a loop of the same system calls an update took 80 to 121 µs of CPU with the large folio, and 71 to 89 µs without. Fewer fsyncs would need a longer `generationInterval`, which is the age of a rollback that goes unnoticed, so it stays.
