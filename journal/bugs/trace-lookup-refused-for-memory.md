# A small trace lookup was refused for memory

**Found by** the independent check of queries.

**Symptom.** Beside eight large searches, lookups of a trace of 200 KB got a 503, although the first 256 KiB of a result are free.

**Cause.** The free bytes were subtracted after the result was multiplied by five for its JSON, so 51 KiB were free.

**Fix.** They are subtracted first. Larger lookups get a reserve of 24 MiB beyond each budget, which scans cannot take.

**Rejected.** Exempting lookups altogether: 64 of them at 32 MiB each would kill the node.

**Test.** `TestLookupsPassAnExhaustedMemoryBudget`.

**Cost.** Up to 48 MiB more on a node in an overload.
