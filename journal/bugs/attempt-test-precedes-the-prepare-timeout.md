# The test of faults in a round checked a node before its timeout

**Found by** a run of `TestAttemptSurvivesAFaultAtAnyStep`, whose seed 75 then failed in 9 of 1,200 repeats: "node 2 has 1 attempts".

**Cause.** The test was wrong. It allows a step 7 s, but checked the nodes from 9 s after the start of that step. If the fault hits the lookahead, the driver waits over 5 s for that source before it prepares the other nodes. Each holds an attempt that is never executed for 5 s after that, which ended 0.25 s after the check of node 2.

**Fix.** The check of a node also waits until those 5 s have passed since the start of its attempt. That changes nothing for an attempt that starts within 4 s of the step.

**Test.** Seed 75 passed 1,200 of 1,200 repeats. The test still fails if a node holds such an attempt for 12 s.
