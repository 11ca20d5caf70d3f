# What a read costs among 1,000 nodes

## Problem

A month on 1,000 machines has 398 storage nodes, 720 windows and 1.4 million row shards. Every read calls every storage node. On 260 separate machines, reads of the ledger head were also the largest load of the controller leader that grew with the cluster: 1 to 5 calls a second from each sampled storage node.

## Changes

Times are from one core of a shared guest at a load of 70 to 80, old and new alternately, three times. They are ratios more than figures.

| Cost | Change | Before | After |
|---|---|--:|--:|
| A node with new rows had the head read again, and waited for the tombstones, before it looked for a row | A mask only removes rows. A lookup runs under the tombstones that the node has, and is finished if it finds nothing. Otherwise the node confirms, and runs it again if its view has changed. | 1.5 confirmations a lookup on 96 nodes at a light load; 11 with 16 lookups at once | 0.00 to 0.03 |
| Each delegate read the head from the controller leader for its nodes | It asks the node of the query, and its callers share the round trips. After 1 s it asks the leader. | about 2√S calls at the leader a query, calculated | those of one node; not measured |
| Each layout version assigned all row shards again, and a round makes several | Windows are assigned one by one, and kept while their pointer is the same | 125, 126, 182 ms | 0.2 to 0.3 ms; the first layout 197 to 243 ms |
| A search by rider assigned up to 512 windows to find one shard of each | It reads that assignment | up to 70% of the row above, calculated | a map lookup for each window |
| Each request listed the shards of its node | A list of over 1 KiB travels as its digest. A node that lacks it says so, and gets it in full. | 12,463 B a node, or 5 MB a read | 156 B |
| A node read the header of each segment before it asked the locator | The other order | 10.8, 14.4, 18.8 ms for 10,080 shards | 5.5, 6.1, 7.2 ms |
| Each lookup had its own fan-out | A node runs two at a time. The lookups that wait share the next. | 72 calls a lookup on 192 nodes | 23, with 16 at once |

**Why a digest, and not the layout version.** Discovery names its shards by a version, and each node derives its list. For queries, each storage node would then have to assign all row shards, and to agree on the version. A cache by content needs neither, and cannot be stale. It costs one repeated request for each node when a window opens.

**A batch does not wait for a provisional trace.** It fails at once, and its lookups run one by one. The same happens if its result is too large or its first lookup is cancelled. An outage is shared, because a second attempt would double the time to the 503.

**Tests.** `TestLookupsOnLaggingNodesEqualTheModel` fails if a node keeps its first result. Its first model forgot that erased riders keep sending. The assignment, the lists, the batches and the shared round trip each have a model test. The simulation had never given queries a delegate; two of five seeds now do.

## Not built

- **Trace fingerprint → row shard in the link shards.** A trace lookup still calls all S storage nodes, and reads about 6.6 locator blocks on each: 2,630 on day 30, against a goal of 500. They are parallel, so the time holds; the limit is the rate. One lookup costs each node about 0.6 ms and 2 ms for its 3,600 shards. A batch pays both once, but the blocks for each trace. The index needs a new kind of link row that outlives the link horizon, written by the join and rebuilt after a loss. The last minute would still be on every node.
- **One confirmation at the coordinator for searches and counts.** With erased senders the head has nearly always moved, so the coordinator would have to test the rows itself, and a count has none. Each node with new rows still makes one call to its delegate.
- **A smaller layout.** It takes 157 MB on every node at this size, 91 B a shard, and about 30 ms of each garbage collection. One allocation for the holders of many shards changed neither (157 MB; 66 against 61 ms for two layouts). A shared pointer to the placement would leave about 60 MB. But each writer of `Holders` would then silently change other shards, and the gain is 2.5% of a machine.
