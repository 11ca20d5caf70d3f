# Recovered controllers served beside controllers that were only stopped

**Found by** an independent tester (a model), on real processes.

**How it showed.** A rider was served after the 202 in two ways.

1. Of three nodes, two were down with intact disks. The third was recovered and accepted an erasure. The two then started while it was unreachable, regained their quorum and served the rider.
2. Of five controllers, three were destroyed and attested. A stopped survivor had an erasure that no other node had, because the data nodes were down at its filing. The recovered controller served the rider until that survivor started.

**Cause.** A filing waited for one collector or storage node. That excludes another recovery, but not the former quorum, which awaits no node. Reads wait for no controller.

**Fix of the first.** While a controller is neither merged nor attested, filings wait for every storage node, since a query needs storage, and the nodes that have joined serve no other group. That was too little: a download needs no storage, and a former quorum with query nodes served its ready exports after the 202 in 2 of 2 runs on real processes. By reading, a partial query can also return the spill of a collector. So filings now wait for every node that holds records.

**Test.** `TestFilingsWaitWhileTheFormerControllersCanServe` and both cases of `TestFilingsWaitWhileTheFormerControllersCanServeAnExport` got a 202.

`TestControllersRecoverFromASurvivorThatMissedAnErasure` required the wrong 202: it filed before the attestation of two controllers that were also collectors and query nodes. It now requires a 503 that names them, and checks the sequence of a filing after their attestation. `TestErasureIsBlockedUntilTheLostDedicatedControllersAreAttested` has its check that an accepted erasure is blocked until then.

**Cost.** Unless the lost controllers were dedicated, filings resume at the attestation.

**The second is open,** as `TestReadsWaitForAStoppedSurvivor` shows. So is its mirror, in which a former quorum of dedicated controllers accepts an erasure while the recovered one serves. A build whose reads waited for every controller ended the second. It also stopped 4 of 17 existing reproductions, which read before the attestation as the manual of 0.4.0 permits, so it was not kept. An untried alternative is a 202 that waits until a collector or storage node has the tombstone.
