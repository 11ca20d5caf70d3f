# Searches for late links waited for builds that they did not need

Found by a developer (a model), who logged every wait of a search on a partition leader and expected only new leaders there. In two minutes on three partitions without moves for load, 32 waits over 200 ms were on leaders that had inherited nothing. They took up to about 4 s, and over 1 s on a leader with free CPU time.

An attempt lists its link rows after it has proposed its entry. On one core the goroutine can be preempted in between, and the entry is then applied first. The range remembered that offset for good, so every search cut the log and waited for the paced build, although the rows were listed a moment later. That concerned 13 of 200 ranges. A search needs every leader, so among hundreds it would nearly always meet one.

The range now keeps those entries, and a search waits up to 1 s for their listing before it falls back to the segment (2db9d77c). It cannot skip them: a retry of that batch may have been acknowledged. `TestSearchNeedsASegmentOnlyIfAnAppliedBatchStaysUnlisted` fails without the wait. The simulator cannot show this, because computation takes no time there.
