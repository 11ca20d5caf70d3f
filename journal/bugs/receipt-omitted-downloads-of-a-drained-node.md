# A receipt omitted the downloads of a node whose drain the recovered controller had missed

**Found by** an independent tester (a model), on real processes.

**How it showed.** The survivor had missed a download and the drain of its holder. The receipt of a rider in that download had no `downloads_lost_at`.

**Cause.** Only attested and quarantined query nodes counted as unable to report their downloads again.

**Fix.** Every query node that is decommissioned without having joined the recovery counts.

**Test.** `TestReceiptStatesThatADrainedNodeMayHaveHadDownloads` failed without the field.

**Cost.** None.
