# The replays of one erased phone stopped all reads

**Found by** the independent checks of the core and of the clients. [The fix of late links](../decisions/late-links.md) had introduced it.

**Symptom.** With all storage down, root spans of an erased rider failed 47 of 50 counts of metrics with `allow_partial`. On loaded one-core nodes whose segment builds lagged, the same replays stopped all reads for 33 to 66 s, with health `safe`.

**Causes.**

- Every read of the ledger head waited for the read barrier, although no link reaches a metric and a partial answer may be empty.
- A search that timed out behind a build counted as unreadable links, which commits a barrier.
- A discovery that waited 8 s for a build counted as stalled. Each later batch then got a new barrier without a search, so by the code one barrier could lead to the next for as long as builds lagged.

**Fix.** Queries of metrics and rule changes ignore the barrier. A partial query of spans or logs waits up to 3 s, and then lists every source as missing, so it returns no linked record. A leader that stays reachable and keeps leading until the timeout is only slow: the batch gets a 503, and no barrier. Discovery finds its marker, after which the retry gets its 200. The search is skipped only if a search has itself failed since the last progress of discovery. It also accepts a spill that has the offsets it needs, however far later builds lag.

**Not built.** A barrier that lists its traces, so that the other spans stay readable. Every count would have to mask traces that may yet turn out to be shared, and be marked as partial for them.

**Cost.** While builds lag, a batch with a new trace of an erased rider is retried until they have passed it. Its other records are stored at the first attempt. Behind a barrier, exports of metrics still wait.

**Tests.** `TestReadBarrierStopsNeitherMetricsNorPartialAnswers` on real processes, and `TestRegressions/late-links-while-builds-lag`. Both fail without the fix. The lag was reproduced by stalled builds in the simulation, not by load.
