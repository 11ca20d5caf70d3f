# A running export lost the records of a trace whose mention is vetoed later

**Found by** an independent tester (a model), on real processes without a fault. 0.4.0 has it too.

**Symptom.** After a rule change, a slow export is running. One batch adds the identity of rider A and a mention of rider B to a trace, and B is erased. The ready export lacked the unnamed records of that trace, 7 to 10% of its rows in 6 of 6 runs. Queries kept them.

**Cause.** `completeOwners` confirmed mentions before `addOutdatedOwners`. That step reads the derived links, which have the mention from after the offsets of the export, without its veto. A mention that only a withdrawal links was not confirmed either. Dry runs share that code.

**Fix.** While records precede a rule change, mentions are confirmed after that step. The confirming read returns the withdrawn identities again, so the step is repeated for the traces that it has changed. A mention that is new in the repetition is unconfirmed, and becomes no owner.

**Rejected.**
- Confirming last, without the repetition. It brought outdated vetoes back.
- Subtracting the withdrawn identities from the confirming read, by reading. The later batch can name the same person in a form that counts.

**Test.** `TestExportConfirmsTheMentionOfADerivedLink` failed in its two cases with a veto.

**Cost.** The records of a trace are read twice if it has a linked mention, and a withdrawn identity or a later value. Not measured.
