# The erasure of a mentioned rider removed the only link of another

**Found by** an independent tester (a model), with overlapping erasures after a rule change.

**Symptom.** No fault. A regrouped record mentions rider A, and names rider B under a key that then becomes an alias of `user.id`. A is erased, and then B. The erasure of B completed, and the unnamed records of that trace stayed: in 12 of 30 traces, and in 7 of 30 with release 0.4.0. In the other order, or with one trace on an idle cluster, none stayed.

**Cause.** The round had stored A as the owner of the trace. Under the new rules B vetoes it, so the filing of A [invalidates](filing-waits-for-its-owner-search.md) that owner, and only the record itself is removed. That record is the only evidence of the link of B, which the ledger must [retain](other-erasure-loses-alias-link.md). The store skipped that for a record with an erased owner, since the whole trace would go with it. It did not check for the invalidation.

An idle node sweeps for the invalidation first, which removes the owner from the record, so the tests passed. A node that applies both entries in one sweep still finds the owner. A node under load sweeps only every 15 s.

The first suspect was [the narrower hold of derived links](../decisions/erasure-time-at-scale.md), which was under test. The releases before it fail too.

**Fix.** An owner with an invalidation no longer counts as removing the trace. Both orders of the sweeps now retain the same links. The 30 traces were gone in three of three runs.

**Cost.** After a rule change, one more lookup of link tombstones for each removed record that names a subject and has an erased owner. Not measured.

**Test.** `TestRecordOfAReleasedOwnerKeepsTheLinksOfItsOtherSubjects`.
