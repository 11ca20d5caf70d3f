# Every node paid for every late trace, and a slow leader multiplied its own calls

## Problem

With the default load, 0.25% of the records name an erased rider in a new trace: 50,000 a second at 20 million records. Each passes through the controller leader, and then reaches every node as a search, a link tombstone and a provisional entry.

- On 34 one-core machines, two of three batches had a late link. The only [delegate](discovery-through-delegates.md) took 880 calls a second and was 52% busy. A socket write or read costs about 0.13 ms there, so messages matter more than bytes.
- On 260 machines at 3.6 million records a second, ingest fell to zero within 6 s. The delegates missed their 250 ms, every node then called the leader, and all three controllers saturated.
- Locally, 50,000 a second took half a core on the leader and a fifth on each storage node.

## What cannot go

| Option | Result |
|---|---|
| A late link only on the holder of its link shard | Not built. A later record of the trace can arrive at any partition for 12 hours, and must never be returned. Without a remote lookup, each partition leader has to know each trace. |
| Search after the round, on that holder alone | Not built. A read with a row of the trace would wait for a round, and every count has one. |
| Commit the entry while the partition commits | Not built, for [the same reasons as before](late-link-acknowledgements.md). |

So the work of a node stays proportional to the rate of the cluster, and only its constant can fall.

## Markers

| Option | Result |
|---|---|
| A tree with an interval at each level | Rejected on paper: the waits add up, and the leader gets 500 calls a second. |
| Levels that call at fixed times of the wall clock | Rejected: it needs clocks within 3 ms. |
| One call in flight and a timeout, then the leader (8c823995) | Replaced. A slow leader makes every delegate miss its timeout, so the fallback adds calls at the worst moment. |
| One call in flight, aligned by pauses (9a86da39) | Replaced; see below. |
| **3 or 4 calls in flight, 12 ms apart, and another delegate only after a failure or 1.5 s without a ping response** | Built. |

With one call in flight, all delegates got their response from one commit, and paused for 8 ms and 3 ms more at each level. I expected that to align them into one cycle of 20 ms. On 100 machines it did not collapse, but added about 50 ms at the median: hops there vary by more than 3 ms, and a call that misses its cycle waits for a whole one. Overlapping calls wait about 6 ms at each level instead. Alone they failed a third of the batches in a test with commits of 1 s, because each level then used all its calls at once and waited a whole cycle. So a delegate returns to one aligned call after any that took 150 ms. That was not measured on machines before it was committed.

9a86da39 with 40 local nodes on a busy host, 460 batches a second, 50 synthetic markers for each real one, all controllers stopped for a part of each 100 ms. One run, two periods of 8 s each:

| The controllers run | Always | 10% | 3% | Always again |
|---|---|---|---|---|
| Calls at the leader, a second | 137, 141 | 19, 15 | 9, 11 | 79, 40 |
| Batches acknowledged, a second | 431, 435 | 448, 443 | 395, 327 | 439, 370 |

With overlapping calls (31eb8886), on a busier host, the calls were 153, 105; 27, 28; 11, 6; 72, 52, and the batches 438, 435; 423, 405; 379, 278; 548, 428.

The price: a delegate that is slow, or is cut off from the controllers only, delays its 16 children for up to 4 s. The marker of a retried batch is committed again, and only the search merges the two.

## Witnesses

The cache of witnesses was on the node that received the batch. That node sees all partitions, so among 600 it would nearly always miss, and make three calls for each batch. The partition leader now keeps its own three current and reports the result with the batch. The 2 s stay: 1.5 s on the leader, and 0.5 s from the request on. Beyond that the node calls them itself, so a slow controller leader raises those calls: from 45 to 200 a second in the run above.

## The constant

Nine single-role processes with `GOMAXPROCS=1` on a quiet 32-core EPYC guest, 50,000 records/s and one query a second. A patched build added 400 random markers to each real one, so a node stores only its own share, as in a large cluster. The figure is the difference to a run beside it without those. Three alternating runs of 30 s, 46804bc4 against 88db05f3, which also differ in unrelated changes.

| µs a trace | Before | After |
|---|---|---|
| Controller leader | 9.2, 8.6, 8.1 | 2.4, 2.2, 2.5 |
| Other controllers | 1.9, 1.6, 1.6 | 1.1, 1.0, 1.1 |
| Collector, with the cost of the patch | 2.4, 1.8, 1.9 | 1.0, 1.0, 1.0 |
| Storage node | 3.5, 3.6, 3.4 | 1.4, 1.2, 1.5 |

The changes were not timed one by one. These are their shares of the profile of that role before each:

| Change | Share |
|---|---|
| Entries of a fixed size, in place of link rows in JSON that were decoded for each read of the head | Leader 20% |
| A delta passes as it is stored, and only its receiver decodes it | Leader 19% |
| The search sorts by radix and by group, and takes markers without a row for each | Leader 15% |
| An erasure entry names a sequence that two log replicas have, and carries the delta only if they do not respond in 100 ms | Collector 11%, and 2.2 of its 5.9 MB/s |
| The masks of a read share one list of hashes. Each stamp had its own, and each link entry extended all. | Storage 27% |
| A sweep reads all pages of a file that has fewer than half as many rows as the list, and never searches the link index by trace | Storage 15% |
| A search sends 8 bytes for each trace, and the members of a group take turns as its delegate | Not visible with 9 nodes |

Two limits would have failed near 50,000 a second. A search took 30,000 entries, so one of over 0.6 s let the queue grow, and each count then sorted and probed all of it, which slowed the search further: on a starved host the queue reached its million. It now takes 120,000. And 21 s without a sweep overflow a list, after which each read examines every row. A sweep now starts at half of that.

## After a rule change

Each search read the records of all partitions for ever, and made two scans of the ledger for each trace. It now reads records only while a partition has rows from before `OutdatedThrough` that no round has taken, or a window of that time is within two horizons. So it ends about 25 hours after the change, and not with the backfill, which adds no link rows. The ledger is scanned once for each search, and again only for each of its keys. Neither cost was measured.

## Completion

The 34 machines completed erasures in 42 s at the median. An erasure waits for the pause of discovery twice: for its own pass, and because its sweep finds derived links of later erasures. The pause is now at most 3 s instead of 10. Three nodes show no difference: a p99 of 17 to 28 s against 17 to 30.

## What is left

On three nodes at 250,000 records/s, erased senders cost 19, 15 and 16% of the records a CPU-second, against 13, 21 and 20% before: no clear change. Their acknowledgement p99 is 1.13 to 1.15 times that without them, which was 46 ms. That cost follows the batches and not the traces: the commits of the control log, scrubs (3%), entries that are encoded again (2.7%) and drop totals (1%).

In a large cluster, each store still asks the leader once for each sweep whether discovery has passed. The leader sends each search to 36 delegates and each delta to 16 nodes, about 30 MB/s at 50,000 traces a second by estimate.
