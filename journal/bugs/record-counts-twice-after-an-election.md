# A record counted for two erasures across an election

**Found by** the work on [wrong counts](removed-count-is-wrong.md), which left it.

**Symptom.** Two copies of one record credited two open erasures. The controllers elected a leader between the completions, and the summary had 2 removed records for 1.

**Cause.** Only the memory of the leader holds the positions that earlier completions have counted. The same happened when more than 32 MiB of them were evicted.

**Fix.** A completion that counts a record commits the head of the ledger at that time. A leader that lacks its positions gives the erasures through that head no count, which makes the summary a lower bound.

Committing the positions would keep those counts, and put up to 64 MiB into one control entry. Asking the nodes again fails in the usual case, in which the election follows the restart of a node that held them.

**Test.** `TestRowCountsOnceAcrossAnElection`.

**Cost.** An erasure that was open at such a completion and at the next election has an unknown count instead of a lower bound. One field in `e/state`.
