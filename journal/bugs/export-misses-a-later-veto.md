# A running export loses the records of a trace whose mention is vetoed later

**Found by** an independent tester (a model), on real processes without a fault. 0.4.0 has it too. **It is open, and has no test yet.**

**Symptom.** After a rule change, a slow export is running. One batch adds the identity of rider A and a mention of rider B to a trace, and B is erased. The ready export lacks the unnamed records of that trace, 7 to 10% of its rows in 6 of 6 runs. Queries keep them.

**Cause.** `completeOwners` confirms mentions before `addOutdatedOwners`. That step reads the derived links, which have the mention from after the offsets of the export, without its veto.

**Tried.** At the end of `completeOwners`, while records precede a rule change: call `confirmMentions` again, and then `addOutdatedOwners` for the traces whose owners that has changed. It passed the reproduction in 2 of 2 runs, the unit tests of links and exports, and the scenarios of outdated vetoes. A simpler version brought outdated vetoes back. Neither is committed, because no test of its own and no full test run covers it.
