# A controller leader that loses large packets can keep its leadership

**Found by** a run of the scenario `partial-lost-large-packets-of-each-node`. It is **open**: it showed after the last change of the product, and no fix was tried.

**Symptom.** All links of the controller leader lose their large packets. Counts through another controller get 503 for the whole minute that the scenario allows, because it cannot read the ledger. That happened in 3 of 80 runs, and in 2 of 80 at 7891174c. No answer was wrong.

**A guess, from one log.** The leader never changes. It reports failed connections to five other nodes, and apparently none to its followers. If its Raft messages stay small, it marks no link to them as stalled, and so has no reason to step down.

**Test.** That scenario is an intermittent expected failure, for exactly this message. Such a run skips its later faults.
