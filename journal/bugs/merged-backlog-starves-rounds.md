# Rounds fell further behind once their backlog was merged

**Found by** the independent check of overload.

**Symptom.** After 34 minutes without rounds, slow storage nodes regrouped 2.5 million rows while 5.4 million arrived.

**Cause.** Replicas merge such a backlog into segments of 300 MB. Their rows are clustered by subject, so a round decodes a whole segment for any range of its offsets. That alone took over the 20 s that a round may last, and the driver answered by keeping rounds at an eighth of their size.

**First fix.** A round that is behind and takes a piece of a segment of over twice its limit is sized for 45 s. In one run, rounds grew to 2.6 million rows in 30 s, and regrouped 8.3 million rows while 5.4 million arrived.

**Second fix.** On a busy machine the decoding took about 45 s, and the case failed again. Spills and storage replicas now merge to an eighth of that size, until they have 4,096 segments. We had rejected that at first for the number of files, but a spill of hundreds of GB passes that count and gets large segments again. The case needs 5.4 million rows. One run each:

| Change | Regrouped rows |
|---|--:|
| The first fix | 1.7 million |
| Rounds of the full size at once, with a timeout of 3 minutes. Rejected: they took 90 s, and erasures may wait only a minute for a round. | 4.6 million |
| Both fixes | 5.3 million |
| Both fixes, on a less busy machine | 11.7 million |

The same backlog without any merge had given 11.2 million.

**Tests.** `TestRoundsGrowWhileTheyDivideAMergedSegment`, `TestDeferredMergesStaySmallUntilTheChainIsLong`.

**Cost.** Such a round can hold erasures back for 45 s instead of 20. A node that needs longer than that to decode one segment still keeps its rounds small. A long backlog has up to four times as many segments, each of which a lookup searches.
