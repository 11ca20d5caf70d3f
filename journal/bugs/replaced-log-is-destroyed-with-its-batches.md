# A replaced log replica is destroyed with the last copy of its batches

**Found by** the simulation: seed 5000033, which recovers the controllers from a stale survivor and loses two storage disks. It is open, and no fix was built.

**How it showed.** No read returned a batch that the log of the survivor had at `recover`. In the run that was traced, its replica had been moved to another collector while the node was down.

**Cause.** A replica that is being destroyed resends its entries only after a recovery of the log. It neither waits for storage nor returns the batches of lost storage or shards. A fix must also scrub those batches while it waits.

**Test.** `lost-storage-beside-a-replaced-log`, as an expected failure. Random seeds can still fail with "no read returns record".

**A second failure of that seed.** Before cluster version 3, a vetoed mention has [no flag](retry-beside-a-vetoed-mention.md) that tells it from a shared trace, so a retry leaves out the records of that trace. 8 of 8 runs failed on that. 38f6e094 made the check count such a trace as shared. Two reviews found that this hid [a bug of the product](lost-retry-omits-another-rider.md), so that exemption is removed again.

**Not explained.** The seed still failed in 5 of 7 runs, once as above. In three, the retry of a wholly lost batch rejected more records than the check allows. The candidate traces have up to 8 values, of which several were erased, and often a malformed record. In one, a count had records of a batch that must have none (`unexpected_record`), before any disk was lost.
