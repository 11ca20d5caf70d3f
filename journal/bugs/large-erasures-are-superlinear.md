# Large erasures took superlinear time, and all others waited

**Found by** an independent tester (a model).

**Symptom.** On an idle cluster, a rider with 750,000 traces took 19 s, and one with 4.5 million was still blocked after 240 s. After 20,000 erasures in a storage outage, the controller leader alone blocked all erasures for 98 to over 174 s.

**Causes.**
- A sweep looks up traces in the order of its rows, and so visits all link entries at random. The cache of their indexes had 1,024 slots and lost its content at each garbage collection, so most lookups decoded and indexed a whole entry.
- Each check for completion decompressed all deposited links, only for their keys.
- After that was fixed, each search for the first deposit still decompressed all that were deleted and not yet compacted.

**Fix.** [Small indexes of link entries](../decisions/indexes-of-link-entries.md). A check for completion reads one deposit, or one for each limit during a rule change. The deletion of a backlog adds a range tombstone below the first remaining deposit, which removes no further key, so replicas of earlier releases keep the same state. One deletion covers 4 MiB of deposits in place of 128 KiB.

| Wait for the controller leader after the outage | One run each |
|---|--:|
| Before, by the tester | 98 to over 174 s |
| With the indexes, and one deposit a check | 43 s |
| With the range tombstone and the larger deletions too | 5 s |

**Tests.** `TestLookupsAcrossManyEntriesReadNoWholeEntryAgain`, `TestCompletionReadsOneDepositOfEachSequence`, `FuzzEntryIndex`. `TestDeletionOfDepositsKeepsThoseThatArrivedInBetween` checks that the range tombstone is safe; only the measurement shows its gain.

**Cost.** About 15% more CPU time for an erasure that fitted the old cache. Each of the three spills still deposits every trace.
