# Late links under overload

## Problem

260 one-core machines stored 6M records/s without erased senders and 4.2M with them, and over half of the reads failed. The [first guess](../measurements/one-core-machines.md) was that reads starve the searches. The metrics showed the order of events more exactly:

- **One search ran at a time, with at most 120,000 entries, and took about 15 s.** That is 7,800 entries a second against 12,000 arriving, so the queue was at 757,000 after 90 s and then full.
- Each new version of the queue was copied (5 to 8% of a storage profile) and sorted (10 to 14%), and each count looked all of it up (11 to 20%).
- A waiting read polled ten times a second, and each response had the missing entries as JSON. That was the 1.5 GB of the query nodes, and not their work as delegates for markers.
- Each pass for erasures resolved the whole queue again; see [that fix and its bug](../bugs/refiled-erasure-before-its-late-link.md).
- The calls of witnesses followed the duration of requests, 0.8 s on average, against a report that counted for 0.5 s. They were a symptom, and cost about 2% of a collector.

## Searches

| Option | Result |
|---|---|
| One search for the whole queue | Not built. A read would wait for up to two searches of any length. |
| **Up to four at a time, a second apart unless the next is full** | Built. Their entries are removed in order, and each retries by itself. After two failures of one, no other starts. |
| Hedge the reads of a search | Not built. The copies of a partition share the state that tells retention from loss. |
| **Prefer other copies to a node that took four times the median** | Built. It changes only the choice among copies. |
| **Take the delegate for partition leaders from the faster half** | Built after a dump of the leader on 300 machines showed all four searches in that step, two of them waiting for 11 delegates. Not measured. |

## Reads

| Option | Result |
|---|---|
| Remember for each file which entries it has | Not built. The entries of a third of a second already touch every index block of a new file. |
| **Above 1,024 entries, wait first** | Built. A read probes only after 3.3 s, newest segments first, so an outage still fails only the reads with such a row. The price: a count of old records waits for one search too. |
| **A search or lookup compares its own rows with the unsorted queue** | Built. It is one pass over 8 bytes an entry. |
| **Views share one array, and waiting reads share one long poll** | Built. 50 reads that wait 5 s make fewer than 50 calls. |

## Fallbacks to the controller leader

On 300 machines with the first changes, the searches kept up (14,900 a second) but took 9 to 12 s, so the queue stayed near 300,000 and 74 of 206 reads failed. The leader sent 24 MB/s, on a machine that lost 30% of its time. Without reads, and with a balancer in front of the collectors, it sent 8 MB/s and the queue was 35,000 to 97,000. Three mechanisms took a slow leader for a failure:

| Mechanism | Estimated from the metrics of every twelfth node | Change |
|---|---|---|
| A node asked the leader when its parent and one substitute took 440 ms | About 38 fetches a second, where the first level needs 12 | Three substitutes with growing timeouts. With a leader that pauses for 600 ms, 36 simulated nodes make at most 10 calls instead of 35. |
| A delegate read the head itself after 1 s | About 27 reads a second, each with the missing entries | Only after a failure, or 5 s |
| A delegate for markers kept one call in flight after a call of 150 ms | A collector made 11 to 28 calls a second with 8 in flight | It spreads its calls over the last duration, up to 600 ms. With commits of 100 ms, a simulated batch waits 245 ms instead of 308. |

Repeating the call to the same parent failed the test of a paused parent. Substitutes that wait for each other can form a cycle, so they have lower IDs. None of these three has run on separate machines before this entry.

The lowest IDs were also both the parents of the ledger tree and the delegates for markers. The delegates now have the highest.

## Measurements

Nine single-role processes with `GOMAXPROCS=1` on nine cores of a shared EPYC guest, at load averages of 36 to 128 with up to 60% stolen time. They took 50,000 records/s, and a patched build added 400 random markers to each real one: 50,000 late links a second, as at 20 million records. Three reads a second alternated between a count by service and a search of the last five minutes. One of the two storage nodes was stopped for a part of each 100 ms. Each run measured 30 s, after 25 s.

| That node runs | Build | Mean queue, thousands | Reads that succeeded | Their p99, s | Storage CPU, % of a core |
|---|---|---|---|---|---|
| 30% | Before (5e7fe1b0) | 599, 151, 1,016 | 27 of 82, 52 of 54, 10 of 89 | 26, 11, 29 | 33, 32, 19 |
| 30%, alternately | Overlapping searches and cheaper reads (c02960d3) | 78, 762, 413 | 58 of 58, 17 of 78, 9 of 93 | 8, 27, 29 | 29, 18, 22 |
| 12% | Before | 302 and rising, 22, 14 | 58 of 74, 99 of 99, 97 of 97 | 12, 3.3, 0.8 | 38, 43, 34 |
| 12%, alternately | All changes (ad04c715) | 18, 72, 24 | 98 of 98, 98 of 98, 96 of 96 | 1.7, 4.7, 1.8 | 24, 24, 23 |

**The load of the host decides more than the stopped share.** The first series ran at 95 to 128 and the second at 57 to 100. In single runs at 30%, the old build held at a load of 36, and c02960d3 at 72. So the old build has two states, and the first changes alone did not prevent the bad one on a starved host. The final build never entered it, but was not run above a load of 100 with a stopped node. What repeats is the CPU of a storage node, a third lower, and in the first series 38,000 to 46,000 link tombstones a second instead of 25,000 to 39,000. Apart from that series, the changes were not measured one by one.

## What is left

- A search needs every partition leader, and no copy can stand in for a starved one.
- The acknowledgement still passes two delegates and the leader. With a balancer, 300 machines had a p50 of 160 ms with erased senders and 49 ms without. A starved lower delegate delays all its children. [Shorter routes](routes-of-late-links.md) followed.
- The leader's core bounds the rate. A follower could run the searches, and a leader on a starved machine could hand over.
- At 50,000 late links a second, extending the lists of unswept link tombstones for reads is a fifth of a storage profile. Letting a list serve ranges of less than half its size lowered that from 21 and 24% to 13 and 14% in one run, but a sweep could then search the list of the previous period too. Not kept. Two levels, a large and a recent list, would remove the copying.
- A trace lookup still calls every storage node.
