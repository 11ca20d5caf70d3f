# Two recovered controllers both served

**Found by** an independent tester (a model), on real processes.

**How it showed.** Both survivors of five controllers were recovered, one while the other was unreachable. Both led from then on, and nodes served a rider whose erasure the other had accepted.

**Cause.** Both recoveries had the count 1 and one voter, so neither called the other. Nodes followed whichever answered.

**Fix.** Each recovery has a count from the clock and 20 random bits, so one supersedes the other when they meet. Until then, a node stays with the recovery whose map it has stored, and a filing needs one collector or storage node that has. See [the decision](../decisions/superseded-control-logs.md).

**Test.** `TestOnlyOneOfTwoRecoveriesServes`, in both orders. Before the fix, the second controller accepted an erasure.

**Cost.** Filings return 503 after a recovery until one collector or storage node has joined or all are attested. Control messages are 8 bytes longer after a recovery.
