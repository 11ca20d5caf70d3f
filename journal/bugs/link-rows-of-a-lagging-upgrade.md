# The digests of erased riders stayed on a node that had stopped first for an upgrade

**Found by** an independent tester (a model).

**Symptom.** One node was stopped some seconds before the others for the upgrade from 0.1.0. After later erasures had completed, `inspect` found 4 to 13 of 48 riders in its link rows.

**Cause.** That node built the last batches of the old release with the new matcher, so only its copy had those link rows. Discovery reads one copy. The link tombstone that removes a subject from all link rows was appended only after an expiry, a loss or a recovery.

**Fix.** It is also appended in each cluster that an earlier matcher has formed. Later matchers take effect by a rule change, which every copy applies at the same offset.

**Test.** `TestErasureAfterAnUpgradeSettlesLinkRowsThatDiscoveryHasNotRead` requires that tombstone, and `TestErasureSettlesExpiredLinkRowsThatDiscoveryHasNotRead` its effect.

**Cost.** One link tombstone for each subject, which every cluster has once its first links have expired.
