# Equal log lines were lost after a 503, a change of leader or a gateway's queue

**Found by** a review of the known issues of [equal log lines](equal-log-lines.md). The loss after a 503 and that behind a gateway were not known.

**Symptom.** The Node.js SDK 0.223 with `SimpleLogRecordProcessor` logged 600 lines five times each, while one collector was killed and another paused. All 3,000 were acknowledged, and three runs stored 2,948, 2,724 and 2,993. The opposite error: a peer link that stalled for 1.1 s stored a line and its retry.

**Cause.** Only the first of the equal lines had an idempotency record, and the leader told the others from retries by when they reached it. The retry of a refused line came a second later, so it was a replay. A new leader had no arrival times. And lines older than a minute never counted as repeated, although a gateway drains them one right after the other.

**The earlier proof was too wide.** It covers a response that is lost where the node cannot see it. But a node knows which requests it has not acknowledged, and when it received each.

**Fix.**

- The receiving node numbers the equal requests of a burst. Each number gives an ID in the same slot, so each line has an idempotency record.
- The number of a request that got a 503, or whose sender left, goes to the next equal request. For a minute after such a failure, every other equal request gets a new number. The lines are equal, so only their count matters.
- The leader still decides between nodes. It now also requires the two times of receipt to be within 0.7 s. They are in cluster uptime, which no wall clock affects.
- A line with `telemetry.sdk.language` in its resource may be 12 hours old. No SDK retries within 0.7 s.

**Which senders are affected.** One that exports each line alone and has only milliseconds in both the time and the observed time. We have seen that only in the JavaScript SDK. Spans have IDs, and a batch of several milliseconds does not recur.

**Wrong guess.** The first test of the peer link stalled it until the call had failed, and passed without the fix. Only a stall below the failover timeout of 1.25 s showed the bug.

**Two regressions of the first version**, which the independent check of the changes found. Numbers are per node, so three nodes gave their retries one ID, and the leader took each known retry for a replay: 1 of 3 lines was stored. It now stores a retry that follows the storing of its ID within 0.7 s. And the success of one retry made the next look like a new line, so a later replay got a new number. The second version gave only new lines that effect. Test: `TestRefusedEqualLogLinesAreEachStoredOnceThroughAnyNodes`.

**The second version lost lines**, which the next independent check of the changes found. A gateway had 30 equal lines, of which 10 got a 503. Its first consumer to recover drained the queue. Those lines took the 9 unanswered numbers and counted as retries, so the real retries started again at number 0: 21 of 30 were stored.

Both versions estimated how many retries were outstanding, and a node cannot know that. After three refusals, three quick requests and a late one are either three retries and a repeated one (3 lines), or a retry, two queued lines and a second retry (5 lines, with one retry to come). The third version has no estimate, and prefers the duplicate.

**Invariant.** From the start of a burst until a minute after its last failure, no two successes of one node share a number, and an unanswered number is reused before a new one. So that node stores a line for each 200.

`TestEachAcknowledgedEqualLineIsStoredInAnyInterleaving` checks it on 3,000 seeded histories of new lines, refusals before and after the commit, elections and retries. The second version fails at seed 3, also with the condition of the first put back, so a revert was no fix. Two more losses were found by reading and closed: a replay just before a refusal reset the numbers, and a line could pass its age limit while it waited for its retry. The test also found a duplicate: number 0 has the ID under which the leader tracks the burst, so its retry during the burst looks like another node's line. The leader's rule is unchanged, because it prevents a loss between nodes.

The gateway's case now stores 30 of 30, that of two refusing nodes 3 of 3, and the Node.js SDK 3,000 of 3,000 in three runs. The second retry of an equal line stores 4 for 3 again, and `TestRefusedEqualLogLinesAreEachStoredOnceThroughAnyNodes` now sends that retry after the minute. The two duplicates got expected failures: `TestSecondRetryOfARefusedLineIsAReplay` and `TestFirstLineThatIsStoredButRefusedDuringABurstIsStoredOnce`.

**What is left.** The proof still holds for equal requests that are received more than 0.7 s apart, as from a gateway on a slow link, and for a stalled proxy. A retry through another node than the one that refused it is such a late request, and so is one whose ID another node had stored before. If several do that together, that node can also give one a new number, and store it twice.

**Result.** Three runs stored 3,000 of 3,000.

**Tests.** `TestEqualLogLinesThatGet503AreEachStoredOnce`, `TestEqualLogLinesAcrossAChangeOfLeaderAreEachStoredOnce`, `TestEqualLogLinesOfAnSDKThatAGatewayHasQueuedAreAllStored` and `TestRetryOfALogLineBehindAStalledPeerLinkIsStoredOnce`.

**Cost.** A node keeps about 150 bytes for each refused payload for a minute, for about 100,000 at most, and parses a repeated line once more. A forwarded request grows by 1 to 8 bytes. A line that an SDK has sent twice to an offline gateway is stored twice. So is a line, even a single one, whose 200 is lost within a minute after its refusal.

**Two gaps**, since [fixed](../decisions/equal-log-lines-decidability.md). The independent check of the last attempt showed two gaps of the invariant. Ordinals restart 0.7 s after a burst, so the refused lines of a later burst get stored ordinals: 10 of 18 lines were stored. And a node that is starting refuses a request before it tracks it: 1 of 8.

**A regression of the last attempt**, since [fixed](../decisions/equal-log-lines-decidability.md). The same check paused two collectors beside senders of distinct single lines. 39 of 252 retried lines were stored again, all with timeouts of 1 or 2 s, and none by 7554404. A second attempt keeps ordinal 0 after its sender has left, so the third gets a new one. That check also judged the delay of a minute in `TestRefusedEqualLogLinesAreEachStoredOnceThroughAnyNodes` less strict than before, so the case of 2 s is back as an expected failure.
