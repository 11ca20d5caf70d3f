# Rounds fell further behind once their backlog was merged

**Found by** the independent check of overload (`merged_backlog_starves_rounds`).

**Symptom.** After 34 minutes without rounds, slow storage nodes regrouped 2.5 million rows while 5.4 million arrived.

**Cause.** Replicas merge such a backlog into segments of 300 MB. Their rows are clustered by subject, so a round decodes a whole segment for any range of its offsets. That alone took over the 20 s that a round may last, and the driver answered by keeping rounds at an eighth of their size.

**Fix.** A round that is behind and takes a piece of a segment of over twice its limit is sized for 45 s. In one run, rounds grew to 2.6 million rows in 30 s, and regrouped 8.3 million rows while 5.4 million arrived.

**Rejected.** Smaller merged segments would bound the fixed cost, but multiply the files of a spill of hundreds of GB. That was not measured.

**Test.** `TestRoundsGrowWhileTheyDivideAMergedSegment`.

**Cost.** Such a round can hold erasures back for 45 s instead of 20. A node that needs longer than that to decode one segment still keeps its rounds small.
