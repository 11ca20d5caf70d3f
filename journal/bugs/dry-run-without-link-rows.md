# A dry run missed the traces whose naming record was not stored

**Found by** an independent tester (a model).

**Symptom.** If the only record that named the rider was of a dropped service, or was erased for another subject, the dry run reported exactly 0 linked records. The erasure then removed the trace.

**Cause.** The dry run found traces through stored records. The erasure finds them through link rows and stored owners.

**Fix.** `discovery.Finder.PreviewTraces` reads the link rows of the subjects and the records that they own. It returns the IDs of those traces with the owner lists that an export would compute, so dropped values also veto and share. A link row has only the digest of its trace, so a new read, from cluster version 3 on, returns the IDs of the records with that digest. If any of this fails, the counts are labelled as lower bounds.

**Options that lost.** A scan of all trace IDs grows with the store instead of the rider. Counting on the storage nodes would count a row twice after a failover, because a read of link rows may repeat rows.

**Cost.** One flush of the partitions for each dry run, and two to five more reads of all storage nodes for each row. A file of 2,000 rows took 6.5 to 7.8 s instead of 4.9 to 5.3 s, on three nodes that shared three cores.

**Test.** `TestDryRunMatchesTheErasureOfPartlyDroppedTraces` (`-slow`) drops a random third of the records of random traces, and compares each row with what its erasure removes.
