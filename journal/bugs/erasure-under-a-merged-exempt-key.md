# An erasure under an exempt key did not follow its merge

**How it showed.** The manual stated it as a limit. After an exempt key had become an alias, a lookup listed none of its earlier erasures of distinctive values, and the operator had to file them again.

**Cause.** Such an erasure has no tombstone for the value without its key. After the merge it removed less than a new one would, so the lookup was right to omit it.

**Fix.** Matcher 5 also digests each distinctive token under a merged exempt key, and keeps the digest if it is erased, as it does for the erasures of 0.1.0. The merge starts a full scan. The earlier erasure then equals a new one, and the lookup lists it.

**Test.** `TestErasureUnderAnExemptKeyMatchesWithoutItAfterAMerge`.

**Cost.** In a cluster with such a merge, one more digest for each distinctive token, and texts with one are not cached.

## What no fix can reach

After a restore, an erasure that is filed again before its exemption removes the records that the exemption had kept. The exemption followed the backup, so no disk has it. The restored cluster and the request are the same bytes as in a cluster that never had the exemption, where those records must go. Exemptions in the configuration file are in effect before a node serves, and the procedure repeats the others first.
