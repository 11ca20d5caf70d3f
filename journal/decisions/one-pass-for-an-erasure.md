# An erasure waits for one pass and one sweep

## Problem

On [500 machines](../measurements/where-the-time-goes.md), erasures took 30 s at 3.1M records/s, 60 s at 10M, and 124 to 172 s with erased senders, while storage hardly swept. At 10M, half of the storage nodes acknowledged the links of a pass after 20 s and the rest after 31 to 33 s: about two ends of later passes.

The sweep for the link tombstones of one erasure also removes the naming records of later ones, which are not discovered yet. Each leaves a derived link, and that held the watermark at the previous sweep until its own discovery. With an erasure every 4 s, each erasure thus waited for its pass, a sweep, and the pass of the newest erasure in that sweep. "derived links are waiting for the controllers" is that wait after its timeout of 15 s. A pass takes that long while the provisional queue lags, or the controllers elect a leader.

## Changes

| Change | Commit |
|---|---|
| A derived link holds the watermark only below the earliest erasure that its record names. That alone gains little, because the links of the earlier erasure have later sequences. So the consumer also reports the sequence that it is scrubbed to. The leader commits the minimum of those, and completes nothing above the lowest watermark. No command changes: a completion already stops at the stamp of its counts. | 14d47876 |
| A pass of 3 s or more is followed by no pause. | f3fb0e7e |
| Busy sets sweep at the multiples of 15 s of the wall clock. With random phases the last of 700 sets takes the whole interval, and with one phase half of it on average. | b2ca9084 |

After a restart, during a backfill, and for retained links, edited link rows and losses, both numbers stay at the previous sweep, as before.

A controller, 3 collectors and 4 storage nodes as processes, 42,000 records/s with erased senders, 0.5 erasures a second, 160 s. The variants of each run ran side by side. The first five shared four cores of a machine with a load of 300 to 450, where a sweep took seconds and rounds 20 s. Erasure p50; longest, in s:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 27.7; 40.6 | 23.8; 35.3 | 31.7; 45.3 |
| Only the derived links | 23.9; 37.6 | 23.5; 35.2 | 25.4; 41.2 |
| Only the pause | 25.3; 44.4 | 25.5; 33.4 | 24.3; 44.9 |
| Only the common phase | 32.8; 48.0 | 22.4; 35.7 | 29.7; 42.1 |
| All three | 22.2; 31.3 | 19.1; 32.1 | 24.4; 39.2 |
| Before, with each search for late links delayed by 8 s in a patched build | 49.4; 65.9 | 51.9; 69.5 | 57.0; 76.1 |
| All three, with that delay | 30.7; 45.1 | 28.2; 45.4 | 27.3; 44.3 |

**The common phase shows no gain here.** The sets of a new cluster start with the same erasure, and so have one phase anyway. It stays because their phases drift apart with each restart and each interval without a sweep, which these runs are too short to show.

## The CPU time of late links

Two storage nodes at 57,000 records/s each, with 15,000 further link tombstones a second that match nothing, from a patched controller. One run each: a storage node took 22% of a core with erased senders and 14% without, and a collector 27 and 20%.

| Of the profile of 90 s | Storage, s | Collector, s |
|---|--:|--:|
| All | 17.5 | 21.8 |
| Sweeps, of which 0.5 search indexes | 3.0 | Under 0.3 |
| Lists of tombstones, partly in sweeps | 0.7 | Under 0.2 |
| Storing the tombstones, half of it two fsyncs for each delta | 0.7 | 0.8 |
| Checking rows at ingest | | 0.8 |
| Encoding a batch that has lost a record, instead of logging its gzip body | | 1.0 |

**The cost of sweeps follows the delay of the search,** not the number of tombstones. A tombstone that precedes the build costs no patch. With the delay of 8 s above, scrubs wrote 78 to 99% of the received bytes, and without it 43 to 56%. On 118 machines, sweeps had 31% of the storage profile with up to 51,000 provisional entries, and 16% with up to 14,000. The profile of a patch is flat.

`BenchmarkSweepForLateTraces`, CPU-ns for each stored row, alternately, each line with the changes above it:

| | Runs | Kept |
|---|---|---|
| Before | 608, 594, 612 | |
| The redo log is streamed, d9a83baa | 587, 611, 608 | Yes. No gain here, but its two copies had 9% of the sweeps on the machines. |
| The filter bits of a page are prefetched, 212b9de6 | 556, 542, 596 | Yes |
| An unnamed row of an erased trace is confirmed without its content, 3d2271ae | 527, 559, 572 | No: 2% is not worth a second path for removals. |
| Patches of 512 pages | 569, 537, and a run that failed in its cleanup | No |

## Not built

An erasure now takes about the longest of three: its pass and the wait for a sweep; its pass and the round that has started just before its links; and two sweeps, if it or an earlier erasure has a shared trace.

| Idea | Expected gain | Why not |
|---|---|---|
| Rounds remove the rows of late links, and sweeps leave them | Most patches | Each file needs a second stamp. Reads and rounds would mask 90 s of tombstones, 1.35M at 10M records/s, and a list ends at 2^20. A repeated erasure needs them applied. |
| A round raises its stamp after the split | The scan and the join, a third of a round | The link rows of the joins, their copies and the relays would all need a second mask. |
| A pass waits for the provisional queue only if an erasure repeats a subject | The delay of the queue | Each pass reads the markers of the whole queue, and would then run more often under overload. An omission is an [early completion](../bugs/refiled-erasure-before-its-late-link.md). |
| An extra sweep after the derived link of a shared trace | 7 to 15 s of the longest erasures | About every second interval has one, so sweeps would cost an estimated tenth more. |
| The leader builds a range a second after its cut | A half to two thirds of the patches, calculated for searches of 1.5 s | Flushes and passes would wait for it. |
