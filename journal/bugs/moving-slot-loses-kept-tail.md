# A retry was stored twice if its slot moved during a recovery

**Found by** the independent check of the core.

**How it showed.** Two of three logs were lost seconds after `add-partitions`. `recover` kept the batches in the tail of the seed, and the retries of 9 of them were stored again.

**Cause.** Another partition trusts a record from [the tail of a seed](retry-of-the-tail-of-a-seed.md) only if its slot belonged to the recovered partition at the recovery. A moving slot already belongs to its destination.

**Fix.** A partition that doubts an imported record asks the leader of the recovered one whether it has that record.

Rejected: adding the moving slots to the trusted ones. Their destination may have imported records from a lost log, at offsets where the seed has other entries. A retry of those would get a 200 and store nothing.

**Cost.** One call for each such retry, which gets a 503 while the recovered partition has no leader.

**Test.** The scenario `retry-of-the-tail-of-moving-slots` counted 23 of 16 records in 4 of 4 seeds. The reproduction showed duplicates in 2 of 4 runs before the fix, and in none of 4 with it.

**A wrong entry in the known issues.** Parallel work listed this bug as open after the fix. Its expected failure called only `mayBeLost`, which still doubts such a record, and never reached the call to the recovered partition that decides. Ten more runs of the reproduction, with delays from 0.7 to 3.5 s, showed 7 to 17 duplicates in four before the fix, and none with it. We removed the entry and that test.
