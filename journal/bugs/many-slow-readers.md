# Many slow readers of small pages used up the query memory

**Found by** reading, after [the fix for large pages](unsent-pages-fill-query-memory.md) that the independent check of changes had caused.

**Symptom.** Beside fewer than 200 clients that did not read their pages of 2 MB, a node answered 503 to every such page until they left. Without an erasure, that can take 5 minutes or more.

**Cause.** A page leaves headroom of four times its size, so small pages leave almost none. Nothing took memory back.

**Fix.** Before it refuses a charge, the budget resets responses that have been sending for 5 s, the time after which an erasure would. It takes the newest first, and spares the oldest that fit in 48 MiB.

| Rejected, unbuilt | Why |
|---|---|
| More headroom | Enough readers of a smaller page fill any reserve |
| Reset the oldest, or all slow ones | Slow clients that retry would end each other's answers, and none would finish |

**Tests.** `TestOnlyTheNewestSlowResponsesAreResetForMemory`, and `TestManySlowReadersLeaveMemoryForOtherQueries` on real processes.

**Cost.** On a node without query memory, a slow client can get a reset and has to retry. Clients that keep opening new requests can hold the last 16 MiB for 5 s each time.
