# Slow uploads of two tokens, or of four erasure files, held up other senders

**Found by** reading, as leads of the independent checks. Both were shown in tests, not on real processes.

**Ingest.** The first token's slow uploads may take three quarters of the budget. A second token's share was half of that, although the first gives nothing back, so the two filled the budget and a third got 503. Beyond the limit of the queue, a token must now leave as much of the budget free as it holds.

**Erasure files.** A request took one of four slots before its body was read. One of at most 1 MiB is now read first, and then takes one of four other slots. Larger files still wait for each other, for at most the timeout of a body each, because their memory needs a bound.

**Tests.** `TestStalledUploadsOfSeveralCallersLeaveMemoryForOthers`, `TestSlowUploadsDelayNoSmallErasureFile`.

**Cost.** The second token with slow uploads gets 32 MiB until those of the first end.
