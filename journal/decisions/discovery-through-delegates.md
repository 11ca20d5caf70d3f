# A search for links cost the controller leader nodes × windows

## Problem

Each search for late links, four a second, made three calls for each partition (flush, spill, storage) and one for each storage node, all from the controller leader. Its request listed every link shard of every window as JSON, and got one JSON outcome for each. Release 0.3.0 made 323 calls a second at 48 nodes and 1,240 at 192. With 398 storage nodes and 720 windows, one search was 0.59 s of leader CPU and 17.6 MB. The flush also waited for the slowest segment build of the cluster, and so did each read of a provisional trace.

## Who coordinates

| Option | Result |
|---|---|
| A query node runs the whole pass, and the leader only commits | Not built. A pass reads the ledger between its steps: retained links, shared traces, the digests of an erasure, and the newest layout, by which it tells a round from retention. Each would become a call back to the leader, and the commit would need a fence against a stale coordinator. The leader must handle each found trace anyway. |
| Delegates that fail over by themselves | Not built. The rules for truncated, stale and expired copies would run on a node with an older layout, and the blockers of an erasure would need a wire form. |
| **Delegates that only multiply a call** | Built. The leader folds the evidence, which grows with the traces and not with the nodes. It repeats directly whatever a delegate has not achieved, so every failure takes the path that was already tested. |

A search is two steps: one to the partition leaders, and one to the storage nodes. Each has about √n delegates, and the first at most 16. That projects to 36 calls a search at 1,000 nodes, or 144 a second. Removed rows are merged at the delegates and still counted on the leader: counting by hash of the row ID would need an all-to-all exchange, and state on the delegates for overlapping erasures.

The price is time under a fault. A partition without a quorum costs the delegate's 4 s before the leader's own 8 s.

## Naming the shards

Each link shard is read on its first holder. A delegated request has a layout version and a digest of the node's list. The node derives the list from its own layout, and if the digest differs, the leader sends the list in a direct call. That needs no agreement on failed holders: their shards go to the others as a list. The derivation takes 2.6 ms on a storage node and 18 ms on the leader, once for each layout version, at 720 windows and 398 nodes (`BenchmarkLayoutSummary`, busy host). A node reports only the shards that fail, and opens none to which no trace is routed.

**Not built: a trace only to the holder of its link shard.** Every storage node also has the last minute of some partitions, where any trace can be. So each node needs every trace anyway, and it routes them locally. For 20,000 erasures a day that is 4 KB/s a node.

## The newest link rows

The partition leader already derived the link rows of each batch when it proposed it, and kept their hashes. It now keeps the rows until the build. One call returns those of the applied batches, and those of the spill. Storage is then read only through the start of the spill, which it is known to have. Calls fall from 3P + S to P + S, and none waits for a cut or a build.

- A proposed batch that is not applied is left out. Its values could make a trace shared, and it may never commit.
- The leader still waits for the build of inherited entries, and of a range from before a rule change.
- Above 1 MiB, or after a read error, the spill is left to the streaming read.

`late-links-while-builds-lag` now requires a link tombstone during the stall.

## Pending markers

Each batch with a late link is a call to the leader: up to 6,000 a second at Torvik's load. Above 32 nodes they pass through one delegate for each 128 nodes, 15 ms apart. A tree with one call in flight at each level was rejected, because the wait doubles with each level.

## Measurement

Single-role processes with `GOMAXPROCS=1` on a busy host, 150 records/s a partition, 0.25% of them naming an erased rider, and 0.23 erasures a second. One run of 45 s each. The windows were made first, by rounds without a pause. Calls are those that the leader starts.

| Nodes | Windows | Calls a second | Of those, searches | Leader CPU | Leader sends |
|--:|--:|--:|--:|--:|--:|
| 48 | 302 | 47 | 39 | 15% | 113 KB/s |
| 48 | 728 | 48 | 38 | 12% | 108 KB/s |
| 96 | 1 | 47 | 26 | 9% | 121 KB/s |
| 192 | 2 | 119 | 81 | 17% | 227 KB/s |

The run of 96 nodes was starved of CPU, and made half as many searches. A window took a second to make, so 192 nodes with 720 windows did not run; at 48 nodes neither calls nor bytes depend on the windows. The light load gave each window few shards. At 192 nodes the leader also received about 115 calls a second beside heartbeats: 53 for ledger entries, and 39 with markers. In the starved run many markers passed the 250 ms of their delegate, and reached the leader twice.

## What still grows with the cluster

Every node gets every late trace: in a search, as a link tombstone, in each partition log, and in the provisional set of a read. Three nodes that took 20,000 late traces a second, the rate of 8 million records a second, used 0.75 cores more on a busy host. By the profile, about 0.1 cores a node of that is this broadcast. The queue stayed at 5,000 entries. Sending the traces as plain bytes and filtering the unbuilt rows address about an eighth of it; that was not measured again.

- At 20 million records a second, 131,072 entries were 2.6 s, less than an election. The limit is now 1,048,576.
- Link tombstones take 6.2 B each on every node for 12 hours: 2 GB at 3.1 million records a second, if 0.25% each start a late trace. They need files with a filter.
- An erasure entry of a partition log could name a sequence instead of carrying the link tombstones.
