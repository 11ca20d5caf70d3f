# The dry run of a file never finished on a slow cluster

**Found by** the independent check of the clients.

**Symptom.** `--dry-run --related` for 200 riders with 90 sessions each failed after 60 s with no result, on every run. On an idle machine the same file takes 14 s, so the first attempt to repeat it passed. With three nodes that run 10% of the time it failed again, and now finishes in 142 s.

**Cause.** A page had 200 rows whatever they cost, and the timeout for an outage also cancelled a request that was making progress.

**Fix.** Pages start with one row and grow until one takes 5 s. After a failure or 20 s they start again with one. The timeout for an outage only ends retries, also for filing, where a large file on a slow link met it too.

**Test.** `TestDryRunOfSlowRowsFinishes`.

**Cost.** Up to four more requests.
