# A repair replaced acknowledged records with those of a lost history

**Found by** reading, as an untried lead of the independent checks.

**How it showed.** After a restore that no node had witnessed, one storage replica had the lost history and the other the new one. A segment of the new history was damaged while the partition had no leader. On real processes, that replica then counted 0 of 400 acknowledged records, and 66 of the 60 resent ones. The simulation showed the same for a spill.

**Cause.** A repair copies by offset. A storage replica asked a leader to confirm its donor only while it had one, because a log recovery waits for repairs. A spill never asked, and nobody asked about a spill.

**Fix.** The two replicas compare their own terms, which needs no leader. A peer with another term at the damaged offsets counts as one that has nothing there. Counting it as unreachable would have kept `recover` from ever accepting the loss.

**A wrong guess.** We expected a replica of the lost history to repair itself from the new one, and to resend those records. The scenario `damaged-storage-of-a-lost-history` passed before the fix too. The comparison covers both directions.

**Cost.** One call to each peer for each attempt at a damaged range.

**What is left**, from reading. Offsets from before a log recovery, and data of a release without terms, are not compared.

**Tests.** `damaged-storage-beside-a-lost-history` and `damaged-spill-beside-a-lost-history` each failed in 4 of 4 seeds before the fix, and in none of 4 with it. The real processes now count 400 and 60.
