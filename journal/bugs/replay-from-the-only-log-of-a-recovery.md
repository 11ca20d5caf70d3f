# A retry gets its 200 while one disk holds the batch

**Found by** the simulation: `retry-of-the-tail-of-moving-slots` failed its check for two copies in 1 of 3 runs of all scenarios, and in 1 of 100 alone. 0.4.0 has the same code, and passed 100 runs.

**Cause.** The seed of a recovery refuses batches and retries until a second log has joined. A partition that has imported a moving slot [asks that seed](moving-slot-loses-kept-tail.md) whether it has kept a batch, and that call lacked the check. So a batch that was never acknowledged, and existed only in the seed's tail, got its first 200 from the other partition.

**Fix.** The same check precedes that call. It also precedes the release of slots, after which the destination answers by itself; that part comes from reading, and has no test.

**Cost.** Such retries get 503 for a second or two longer.

**Test.** The scenario `retry-of-moving-slots-beside-one-log` stalls the joining logs. It failed in 4 of 4 runs before, and passes 12 of 12.
