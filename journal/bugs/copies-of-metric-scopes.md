# No budget counted the copies of a metric scope

**Found by** the independent checks of clients and of edge cases.

**Symptom.** 60 requests of 96 KB, each with 1,000 metrics under a scope of 60 KB, took all three nodes past 1 GiB within 3 s. Acknowledged ones did so again when the log was replayed.

**Cause.** `Row.Scope` holds the scope and the description of the metric, so the parser copies the scope for each metric: 60 MB. Every budget, the slot for large batches and the cuts counted the 96 KB. The buffer grew by `append` while earlier rows kept its old arrays alive. In gzip such a batch was logged as it came, so no replica could tell that it was large.

**Fix.** `otlp.MeasureScopeCopies` measures the copies before the parse, and they count as a part of the body everywhere. The buffer is allocated once. A body that expands beyond 8 MiB does not travel as gzip. The wait for the commit follows the expanded size, also for a gzip body with an ID, which had 5 s at any size.

**Test.** `TestFloodOfLargeMetricScopesStaysWithinTheMemoryCap`: 3,138 MiB before, 559 MiB after.

**Cost.** One more pass over the framing of a metric request. Such requests are admitted one at a time, and the others get 503. Gzip entries that 7554404 logged and has not built yet are replayed as before.
