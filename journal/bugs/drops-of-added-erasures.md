# An erasure from an added backup reported too few dropped records

**Found by** an independent tester (a model), on real processes.

**How it showed.** Of 7 dropped arrivals, its count had 0 after a recovery and 3 after an older restore. An erasure that was filed again after a recovery also counted 0.

**Cause.** A partition counts under the first sequence that it knows for a subject, and a link tombstone under the sequence of its first discovery. Only the newest sequence of the tombstone was read.

**Fix.** The count sums the sequence of the request, that of its tombstones, and each earlier copy of those tombstones that belongs to no other erasure. Translating sequences in the merge would not have reached the counts that partitions already hold.

**Test.** `TestAddedErasureCountsItsDrops` and `TestErasureThatIsFiledAgainAfterARecoveryCountsItsDrops` failed with 1 and 0 of 2.

**Cost.** Such an erasure reads the tombstones since its first copy, and one counter more for each copy. One case stays low: a repeated filing that is read through a node which joined after the recovery.

**The linked drops of a renumbered erasure** were low too, and were counted for the erasure that had taken its old sequence. The link tombstones of the backup kept that sequence. The merge now translates it, as it does for idempotency keys and downloads, at one lookup for each erasure of a link entry. `TestRenumberedErasureCountsItsLinkedDrops` failed for both erasures.
