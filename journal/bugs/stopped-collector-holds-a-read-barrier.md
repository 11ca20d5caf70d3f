# Without rounds, a stopped collector held a read barrier

**Found by** the seed 6201695, as a timeout of an export. It was not shown on real processes. It is open: it was found after the code freeze, and no fix was tried. No record was lost or wrong.

**Symptom.** The cluster had no regrouping and a retention of 45 s. All nodes lost power, and one collector stayed down. Requests of an export got the 503 of a read barrier until the timeout after 180 s, although every partition had a leader.

**Cause.** Without rounds, a pass [fails while the spill of a follower may have expired rows](spill-beyond-retention.md), and the log has that error. A stopped collector never reports that it has dropped them. That an erasure waits for it is intended. But the search that ends a read barrier needs the same check, so reads wait too. This last step is inferred from the code and the log.

**Origin.** Release 0.4.0 has `checkExpiredSpills`. The seed fails in the same way at 7891174c.

**Test.** None. `TestSeeds` with `-first-seed 6201695 -seed-count 1` failed in 10 of 10 repeats, but depends on the lists of random faults.
