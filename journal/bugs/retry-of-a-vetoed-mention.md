# The retry of a mention erased the trace of another rider

**Found by** an independent tester (a model).

**Symptom.** A batch that mentions an erased rider was retried after the link rows of its trace had expired. An export lost all 20 records of the rider whose identity had vetoed that mention. After a raise of `link_horizon`, the store lost them too.

**Cause.** The retry left a pending marker, and its search took the expired identity for none. Its tombstone then reached further than the search had read: an export applies it to all rounds, and a longer horizon adds the expired windows.

**Fix.**

- A retry whose first arrival precedes the horizon leaves no marker for a mention. That arrival has had its search.
- A search reads the records and owners of the expired windows that its tombstone will cover. Without a raise there are usually none.

Reading all windows for each late mention was rejected: a log line often arrives before the root span with the identity, so four searches a second would probe every row shard, and fail with any of them.

**Tests.** `TestRegressions/retried-mention-*`.

**Cost.** None without a raise. For one old horizon after a raise, each search for late links probes the row shards of the windows that the raise has added.
