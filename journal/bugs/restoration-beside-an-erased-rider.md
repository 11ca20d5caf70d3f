# A retry did not restore another rider's record in an erased trace

**Found by** the [stricter checks of the simulation](../measurements/checks-of-lost-batches.md), in `lost-commit` and in 5 of 200 seeds with mostly lost disks. It has not been shown on real processes.

**How it showed.** A trace named two riders, and one was erased. `recover` gave up a record of the other. Its retry got a 200 within a minute, and stored nothing.

**Cause.** A [restoration](retry-of-a-partly-lost-batch.md) skipped every record whose trace had a link tombstone. The manual did not say so.

**Fix.** It applies those tombstones to the record as a store would have, under the rules of each erasure. The check for arrivals is not enough: with it, the test brought back an erased record that a later `other_party_keys` would keep.

It still [brought back one form of erased record](later-rule-keeps-affixed-record.md), which the stores decided wrongly too.

**Cost.** None.

**What is left.** A shared trace has no tombstone for some of its erased riders, and their erasures may have removed any of its records by their owners. So it is still skipped, as the README says.

**Test.** The scenario `retry-beside-an-erased-rider` counted 344 of 400 records before the fix.
