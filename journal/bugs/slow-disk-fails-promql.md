# PromQL failed while one replica had a slow disk

**Found by** an independent tester (a model).

**Symptom.** With 0.5 s for each read on one of two storage nodes, a query of 0.2 s got a 503 after 30 s, each time. With reads that hung it took 10 s. A count of the same points took under a second.

**Cause.** PromQL, the Prometheus listings and the operations and dependencies of Jaeger stream their rows, and a stream was never hedged. It left a node only after 10 s without any progress.

**Fix.** An interactive stream is hedged as a count is: after 250 ms without progress, or at four times the duration of half of the nodes. Both calls deliver through one set of positions.

| Option | Outcome |
|---|---|
| Cancel the slow call and ask the other copy | Not built. In a busy cluster every call is slow, and would start again |
| Run both calls to their end | Not built. Packed points have no position, so they would count twice towards the limit of a query, and a large query would double its load |
| **Run both for at most 131,072 rows, then only the one with more** | The repeated work is bounded |

An error of the consumer now fails the stream even if the other call succeeds. Otherwise the rows that it refused would count as delivered.

**Tests.** `TestStreamHedgesASlowOrHungNode`, `TestStreamOfEquallySlowNodesIsNotHedged`, `TestLargeTargetContinuesOnlyItsFasterCall` and `TestVisitErrorOfTheLosingCallFailsTheStream`.

**Cost.** A hedged target reads up to 131,072 rows twice. A disk that turns slow after that many rows still delays its query.
