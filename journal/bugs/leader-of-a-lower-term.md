# The controller ignored a leader with a lower term

**Found by** the independent check of elections, as a lead. A unit test confirmed it; it has not been shown on real processes.

**How it showed.** The controller had heard of a leader in term 900. A leader in term 700 then reported for ever, and the partition counted as leaderless, so none of its replicas would be released.

**Cause.** The controller takes a lower term for that of a deposed leader. After an undetected rollback, the [random term](elections-after-a-rollback.md) of the new history can be the lower one.

**Fix.** A lower term replaces the hint once it has been reported for 5 s without a gap, and the higher one has not. A deposed leader steps down within 2 s.

Rejected: accepting it as soon as the other leader is silent. The one report of a deposed leader that resumes from a pause could then release a replica.

**Cost.** None.

**Test.** `TestLastingLeaderOfALowerTermReplacesTheHint`.
