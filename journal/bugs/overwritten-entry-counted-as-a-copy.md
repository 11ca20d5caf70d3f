# The simulation counted an overwritten entry as a copy

**Found by** the default seed 14, which failed in about 1 of 100 runs with `missing_record`.

**A wrong guess.** We first blamed [a leaving log](recovery-ignores-a-leaving-log.md), which was a real fault, and 150 repetitions had not failed again. But the replicas that the recovery had discarded were registered only after the loss. Placement is random, so we ended each run early unless the two doomed nodes shared a log. With that fault fixed, 9 of the 232 runs that went to their end still failed.

**What happens.** A leader can receive but not send. It logs a batch, and is deposed. The receiving node retries with the new leader, which commits the batch on the two other disks and overwrites the first entry. Within the next second both of those disks are destroyed. `recover` continues from the deposed leader and reports the offsets that may be lost, which include the batch.

The check excuses a reported loss only if no surviving disk has the records. It searched log files by their frames, as `inspect` does, and so found the overwritten entry.

| Option | Outcome |
|---|---|
| Resend overwritten entries after a recovery | It would save such a batch. But the resend relies on the history of the same log, which a recovery ends, and it would need its own rules for positions, drop counts and duplicates. Not built. |
| **Count only the entries that no later frame replaces** | The check then asks what the manual promises: both disks of the batch are lost, and the loss is reported. `recover` already reports overwritten entries as lost, by design. |

So a fault test was changed, and the product was not. It excuses one more case: the only surviving copy is an overwritten entry, two disks are destroyed, and the report covers the offset. The search for erased bytes still reads every frame.

**Test.** `last-copy-in-an-overwritten-entry` builds that state and requires the records or the report. It failed in 1 of 20 seeds with the former check, and in none now; it does not assert that the entry was overwritten. Seed 14, filtered as above, passed 267 of 267. The independent review found the check as strict as the promises, and less strict than before by that one case.

## The same with a copied spill

`killed-seed-with-the-spill-of-a-snapshot` then failed in a run of CI, and in about 1 of 100 repetitions. An isolated leader logs a batch and responds with 503. Its successor acknowledges the retry 16 to 26 s later, after its last checkpoint. The deposed leader copies the successor's spill, but cannot write the snapshot to its log, and then the other two disks are destroyed. The recovery takes the spill for the offsets of the uncommitted entries, and reports the later ones as possibly lost. A retry afterwards is stored anew.

The first attempt is still a frame of the log, although the spill has replaced it. The check now also leaves out an entry whose offset is in an undamaged segment of the same replica's spill. If that entry was committed, the segment counts in its place. The scenario failed in 5 of 400 runs before, and in 0 of 500 with the first version of this change.

**The independent review** agreed that the check was at fault, and found three things:

- A segment that spans a recovery hid earlier committed entries. Such a segment no longer counts.
- The manual's "newest 3 s" was false while storage is down: these batches were 8 s old. It is corrected.
- A batch counts as surviving only with all its records. So one that has lost some in the spill, probably to an erasure, is excusable within a reported loss. That weakness is old, but replaced entries had partly masked it. **Not fixed.**

It also saw `damaged-link-pages-of-spills` time out while filing an erasure, with the seeds 1 to 4 instead of its own.

**Wrong guess.** The first correction followed one failure and not its rule: an entry that lost its offset is no copy, however it was replaced.

**Later.** Both changes of the check are undone, and the product is [fixed](recovery-ignores-surviving-copies.md).
