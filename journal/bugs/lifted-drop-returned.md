# A lifted service drop returned after a recovery

**Found by** an independent tester (a model), on real processes.

**How it showed.** The survivor had missed the lift. A token limit was set before the other nodes joined, and records of that service were dropped for good.

**Cause.** The change edited the stale rules, and its version exceeded those that the nodes then offered.

**Fix.** Changes of ingest rules return 409 while an adoption is open, as changes of settings do. Merging rule by rule would need a record of each lift, for ever.

**Test.** `TestIngestRulesWaitForTheAdoption` failed with a dropped record.

**Cost.** No limit or drop can be set or lifted until every node has joined or is attested.
