# A cluster without its ledger answered reads as complete

**Found by** an independent tester (a model), on real processes, in 5 of 5 runs.

**How it showed.** All volumes are unmounted at a restart. The cluster finds the marker of its secret and refuses ingest. But a count was 0 and not partial, an export had no rows, a dry run found no records, `erase lookup` called a rider with a receipt "not erased", and the data was `safe`.

**Cause.** Only ingest, completions and backups asked whether the ledger is missing.

**Fix.** The router makes that check for the scopes `query` and `export` too. So do the three answers of the scope `erase` that state an absence: a lookup, a dry run with counts, and an unknown ID. Filing and the list of erasures still work, because a fresh start needs them.

**Cost.** One atomic load for a read. A cluster that was formed again on purpose answers no query until its fresh start; it has no record before that.

**Test.** `TestClusterWithoutItsLedgerReportsNoEmptyResult` failed before, in each of its six checks.
`TestAssessHealth` had expected `safe` for this state, and now expects `unavailable`.

Another independent tester (a model) found on real processes that the drops of an earlier erasure still returned 404. They now share the handler of the status and the receipt. The same test failed for them before.
