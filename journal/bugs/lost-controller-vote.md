# A replaced controller kept its vote

**Found by** the independent check of durability.

**Symptom.** One of three nodes was lost and replaced, and health was `safe`. The group had four voters, so the next lost disk ended its quorum, and with it the attestations that could have repaired it.

**Cause.** A lost member was removed only beyond five candidates. Health ignored the control group.

**Fix.** A lost member stays only where it does not raise the quorum, which is beside an even number of others. Health is `degraded` while a voter is down and the quorum needs all the others.

**Tests.** `TestSelectControlMembers`, `TestAssessHealth`.

**Cost.** A controller that returns after its removal catches up as a learner.
