# A recovered log skipped the only storage replica with its outcomes

**Found by** reading, for the [stricter checks of the simulation](../measurements/checks-of-lost-batches.md).

**How it showed.** One storage replica had been rebuilt, and all logs were lost. The other storage node was down for 20 s after `recover`. On real processes, all 20 retries got new answers and were stored twice.

**Cause.** The import of the idempotency records ended once any replica had reached the last offset, although a rebuilt one has a gap before it.

**Fix.** The import ends if one replica has supplied every offset, or all have answered.

**Cost.** After a log recovery, the partition answers 503 while a storage replica is unreachable, unless another has all outcomes. That ends when it returns, or is replaced or attested.

**Test.** The scenario `retry-beside-rebuilt-storage` failed in 4 of 4 seeds before the fix, and in none of 4 with it. The real processes now replay all 20.
