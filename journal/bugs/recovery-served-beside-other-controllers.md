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

**Fix of the second,** and of its mirror, in which a former quorum of dedicated controllers accepts an erasure while the recovered one serves. The 202 waits until a collector or storage node has stored the tombstone. Recovered controllers adopt it from that node before they serve a read. The leader asks three random ones with a call that 0.4.0 has, and none if it is such a node itself or the only controller. The first version lacked that last case, and failed `TestRolledBackControllerReusesNoSequenceOfSilentNodes`. A response with a sequence above the leader's own head comes from a node of another recovery, and does not count.

A build whose reads waited for every controller also ended the second. It stopped 4 of 17 existing reproductions, which read before the attestation as the manual of 0.4.0 permits, so it was not kept.

**Test.** `TestRecoveryBesideAStoppedSurvivorKeepsEachAcceptedErasure` counted 2 records of accepted erasures, and `TestFormerControllersAcceptNoErasureBesideARecovery` got a 202. The first replaces `TestReadsWaitForAStoppedSurvivor`, which required a 202 while every other node was down.

**Cost.** With several dedicated controllers, a filing gets a 503 while every collector and storage node is down, when nothing can be read either. It also waits for one fetch and fsync on the fastest of three nodes, which is not measured. The completion does not.

**What is left.** One node is certain to have the tombstone at the 202. If its disk is lost with the controllers before the others have fetched it, only the stopped survivor has the erasure.
