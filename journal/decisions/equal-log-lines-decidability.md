# Equal log lines: what a node can decide

**Found by** the independent check of the [last attempt](../bugs/equal-log-lines-across-faults.md), and by the model below.

**Symptom.** Of 252 unique lines whose senders timed out during a pause, 39 were stored again. Of 18 acknowledged equal lines 10 were stored if the refused ones followed an earlier burst, and 1 of 8 if a starting node had refused them.

Three patches had each caused a regression, so this one began with what is observable.

## Observations

Equal lines differ only in their number, which is that of the successes that reach a sender.

| A node sees | It does not see |
|---|---|
| When it receives each request | Whether a request is a first attempt |
| Each refusal of its own, also before it decompresses the body | A refused connection, or the error of a proxy |
| A sender that has left, at any time before the answer | A success that is lost after it was written |
| | The answers of other nodes, and its own before a restart |

The leader sees the requests of all nodes, but no answer.

## Model

`senderModel` runs the real tracker and the real rule of the leader on 3,000 seeds. Equal lines start in one burst. Senders time out after 1 to 10 s, and retry after 0.8 to 30 s at any node. Nodes pause, restart, and refuse before or after they forward. An attempt can commit after its failure, and after its retry. No success is lost.

**Invariants**, in `TestModelOfSendersStoresEachLineOnce`:

1. A unique line is stored once, with any faults and nodes.
2. Equal lines are each stored once through any nodes without faults.
3. They are each stored once through one node that keeps running, with refusals, timeouts and elections.

## Causes and fixes

| Cause | Fix |
|---|---|
| An attempt kept its ordinal after its sender had left, so the retry got a new one | Before it gives out an ordinal, the node polls the 32 oldest requests in flight |
| Refusals while joining, of admission and of the budget were not tracked | The node hashes up to 64 KiB of the body as received, which it discards anyway. That needs no key and no decompression |
| Neither was a request that was read after its sender had left, nor a 503 for a late link | The tracker gets the final outcome of each request |
| Refused lines got the ordinals of an earlier burst | A burst of several lines is kept for a minute, and such an ordinal is not offered again |
| After a failure, the nodes gave different lines the same ordinals | New ordinals are then random, except 0, which deduplicates a unique line |
| Late retries at a node without a failure were replays | Once a second line has arrived after a failure, the leader stores equal requests for a minute |
| The leader took the retry of ordinal 0 for a line of another node | The attempts of a node for one line share a nonce |

Lost and duplicated lines in a first version of the model, in which an attempt could take 15 s to reach the leader:

| Version | 3,000 unique lines | 31,227 equal lines, one node | Three nodes |
|---|---|---|---|
| 36f4ac4 | 0, 12 | 630, 962 | 6,631, 25 |
| The first four fixes and the nonce | 0, 0 | 0, 98 | 5,779, 28 |
| With random ordinals always (rejected) | 0, 0 | 0, 98 | 2,108, 319 |
| With random ordinals after a failure | 0, 0 | 0, 98 | 2,512, 256 |
| With all fixes | 0, 0 | 0, 63 | 724, 1,240 |

Random ordinals without a failure would store nearly a whole burst again if its answers are lost.

**Wrong guess.** The 98 duplicates were taken for retries of ordinal 0, but closing that case left 95. They were first attempts that reached the leader after it had forgotten their retries.

## What cannot be decided

In each row, the two histories give the receiving node and the leader the same observations, and need different counts. So any rule fails in one of them. Ours is right in the bold one.

| Observation | Fewer lines | More lines | Expected failure |
|---|---|---|---|
| A success, then a late request | **The success was lost** | A queue delayed a second line | `TestEqualLogLinesThatArriveLateAreAllStored` |
| A failure, a success, then a late request | The success was lost | **It went to a queued line, and this is the retry** | `TestSecondRetryOfARefusedLineIsAReplay`; `member member member` of `TestRefusedEqualLogLinesAreEachStoredOnceThroughAnyNodes` |
| Lines were stored through a node that is now down or restarted. Then a late request | **That node gave no success for one** | It had refused a further one | `TestModelOfSendersInUndecidableHistories` |
| The same, after a second line of the payload has followed a failure | That node gave no success for one | **It had refused a further one** | The same |
| A first attempt during a burst has a stored ID, of which the leader has no nonce after 10 s or an election | Its retry has overtaken it | **Another node has used the ordinal** | The same |

While the other node is reachable, asking it would decide the last three. That was not built: it takes a call to every node for each replay of a log line, and fails in the outages that cause such retries.

The second row is the regression against 7554404 that stays. Treating a payload as unique until two requests arrive together would end it. But a gateway that has one line refused and its twin queued would then lose a line in any outage, while the duplicate needs a second fault. `TestEachAcknowledgedEqualLineIsStoredInAnyInterleaving` has that history.

## Result

On real processes, three runs stored each of about 2,000 unique lines once, with 252 retried in each. The two cases of loss store 18 of 18 and 8 of 8. The cases of a pause, of two refusing nodes and of a queue after an outage hold, and the Node.js SDK stored 3,000 of 3,000 in three runs. The second retry of an equal line is the second row, and still stores 4 for 3.

**Other tests.** `TestRefusedLinesThatFollowAStoredBurstAreStored`, `TestLinesThatAreRefusedBeforeDecompressionGetDistinctIDs`, `TestLateRetriesOfEqualLogLinesThroughOtherNodesAreAllStored`. `TestFirstLineThatIsStoredButRefusedDuringABurstIsStoredOnce` is now strict.

**Cost.** Equal lines that fail at several nodes are stored twice more often, as the table shows. The second row applies after more kinds of refusal. A log request without an ingest ID costs a hash of up to 64 KiB, a second map entry, three small allocations and up to 10 bytes between nodes. A joining node reads that much of a body before any token is checked, for at most 2 s. It tracks up to 50,000 early refusals.
