# A replacement log that died after its promotion cost the quorum

**Found by** an independent tester (a model), as [a lead](remaining-leads.md).

**How it showed.** A follower is down and is replaced. If the replacement stops in the seconds after its promotion, the partition accepts no batch until one of the two returns, although two of its three logs run.

**Cause.** The replacement became a fourth voter, and the controller removed the silent one only later. A quorum of four needs three.

**Fix.** Once the replacement has caught up, the leader first makes the silent voter a learner, and then promotes the replacement. The two running voters are a quorum at each step. The silent replica keeps its files and its membership, so I4 holds, and it is promoted again if it returns. The control group follows the same rule. Earlier releases apply both changes alike.

**Wrong guess.** We had rejected "remove the dead voter first", because that leaves two voters for the whole copy. It need only precede the promotion, not the copy.

**Test.** `replacement-log-killed-at-its-promotion` now requires the batch, and failed in 2 of 2 seeds before. `lost-seed` needs four voters, and now gets them from a drain.

**Cost.** One more configuration entry for each replacement of a silent replica. Between the two entries the log has two voters, so [the loss of one disk then needs `recover`](disk-lost-before-a-promotion.md).
