# Queued counts each masked a burst again

**Found by** the measurement of [reads during a burst](reads-during-a-burst.md), which left counts of up to 28 s. **This is a partial fix:** no count failed in its three runs, but the slowest still take 19 to 26 s, and a starved host can still make them time out.

**Symptom.** `scripts/measure-erasure-burst --erasures 20000 --warmup 35` on three cores. At 150,000 records/s the slowest count took 3.5 s. At 187,000 and 220,000 the cores are saturated, and most counts took 20 to 30 s or timed out.

## Causes

Goroutine dumps had up to 110 scans waiting for admission, and a patched build logged each scan. Reads got a quarter of the CPU, and discovery added 450,000 link tombstones in 30 s.

| Cause | Change |
|---|---|
| A count masked with the tombstones of its plan, however long it had queued. Its result was outdated for the next count, and was discarded if a search had stored a later one. | A read needs only the tombstones of its own view, and does any work for the newest. |
| Each new count worked for its 400 ms as a short scan, mostly on the first files, and then queued behind two long ones. Those had a third of the turns, and timed out with about 1 s of work each. | Counts with 64 pages of a copy to examine take turns, outside those classes. |
| Each trace with a link tombstone cost a system call and the decoding of 32 tombstones: 7.7 of the 28 CPU seconds of reads. | A quarter of the cache of entry indexes keeps the frames, and the decoding ends at the candidate: 4.1 to 4.5 s. |
| After 10 s the sweep ran at full speed. It took half as much CPU as the reads, which masked each replaced page again. | The sweeps of a backlog of 1,024 erasures are paced for 45 s, once. |

## Runs

175 reads at 187,000 records/s, or 175 to 200 at 220,000, in a cluster of its own each. The guest had a load of 60 to 117 on 32 cores, which decides much, and the builds alternated only in the second table.

| 220,000 records/s | Slowest count, s | Failed |
|---|--:|--:|
| Before | 30, 31 | 3, 30 |
| Pages for the view of the latest plan | 30 | 12 |
| Also the indexes, and the frames | 31 | 35 |
| An experiment: all counts of a node in turn, with and without hedges | 17, 22 | 0, 0 |
| Turns for each copy, and a hedge waits 10 s before its pass | 31 | 31 |

| 187,000 records/s | Slowest count, s | Failed |
|---|--:|--:|
| Before | 30, 31 | 1, 31 |
| Turns, and the waiting hedge | 30, 25 | 0, 0 |
| Also every sweep paced for 30 s, with longer pauses | 14, 16 | 0, 0 |
| **Kept:** turns, no waiting hedge, and pacing only after a burst | 19, 26, 25 | 0, 0, 0 |
| The same, and a hedge that wins avoids no node | 26, 31 | 0, 38 |

The kept build was not run at 220,000. The host stole 11% of the CPU in the very last run, and at most 3% in the others. The kept build would probably have failed there too.

**Wrong guess.** I took the shared view for the whole fix. Alone it changed nothing, because the scans that would have profited never got their turn.

**Not kept,** and never on main. All counts in turn would put cheap ones behind a long scan. The waiting hedge would also delay the hedges of every cluster with erased senders, whose second copies always have unexamined pages. Longer pacing of every sweep would spend the minute in which an ordinary erasure completes.

## What is left

- **The second copy.** A hedge that wins makes its coordinator avoid the first node for 10 s, and on saturated nodes that happens by chance. The other replica then starts from nothing: 16 s in the run without hedges, where a count reached it for another reason, and no earlier count had taken over 6 s. Every node ends up masking both of its copies. Removing that avoidance did not help: the hedges themselves mask them.
- Extending the lists of tombstones is a sixth of the CPU of reads, as [before](../decisions/late-links-under-overload.md#what-is-left).
- A count examines the pages that a sweep has replaced since its plan in one item, outside the turns.

**Cost.** The erasures of a burst can complete up to 35 s later; that was not measured. A count can wait for the pass of another over the same copy. The cache of entry indexes holds up to a fifth fewer of them.

**Tests.** `TestQueuedCountsShareOnePassOverTheirPage` (8 passes before, 1 now) and `TestCountsOfABurstWaitForTheMaskPassOfTheirCopy` fail without their changes. `TestLookupsReadNoEntryWhoseFrameIsCached` and `TestOneBacklogOfErasuresIsPacedOnce` cover the other two. No test has the latency.
