# Regrouping stored rows by owner

## Problem

A row stayed for ever in the partition that its ingest ID hashed to. On day 30 the mean rider's 490,000 rows lie in 156,000 segment copies, which [projects](../measurements/erasure-cost.md) to 87 to 186 cores for 20,000 erasures a day. A trace lookup probes every segment, and a lost storage node is rebuilt from one source while the spill waits for it.

## Design

```
cut segments, by partition ──round──▶ runs, by (window, owner range) ──merge──▶ one block a shard
      (about a minute)        │              (up to an hour)                      (30 days)
                              └─────▶ link rows, by (window, trace range)
```

A *window* is about an hour of arrivals. It has *row shards*, which divide the owner fingerprints evenly, and *link shards*, which divide the trace digests. Each shard has two or three holders, and is a chain of segments like a storage replica, with round numbers in place of log offsets. All shards of a node share one segment set, which is one consumer, so runs, abandoned outputs and copies in flight count toward one watermark and pass one floor (I6, I7).

### A round

About every 30 s, the controller leader registers a round and drives it. The number of a round is its epoch. [rounds.md](rounds.md) has the details and the measurements.

1. **Plan.** For each partition it picks one storage replica as the source, and an end offset that every active replica has. Rows wait about 30 s, because a root span is exported after its children. The *lookahead* of a partition reaches past everything that was acknowledged before the last of those rows. A round needs every partition, and has a limit of bytes.
2. **Join.** Each source sends the trace digests of its rows, and its link rows through the lookahead, to the first holder of each link shard. That node looks the traces up in the link shards of the last 12 hours, writes the round's link rows, and returns the [owners](whole-traces.md) of each trace.
3. **Exchange.** Each source decodes its rows, adds the owners and sends each row to the first holder of its row shard. The key of a row is its trace's first owner, else its own first named subject, else a hash of its trace. Slices stay in memory, compressed, and hold back the node's watermark.
4. **Build.** The holder sorts one shard at a time into a run, and the other holders copy it.
5. **Commit.** One control command checks the epoch, the holders and the stamps, and moves the frontier of every partition (I12).

A run covers the rounds (last committed, this one]. A later attempt therefore covers the run of a failed one completely and replaces it, and a delayed write of the failed one is refused. Sources drop what is below the frontier after a grace period. When a holder of the open window is down, the window closes and the next one avoids that node.

When a window closes, one holder of each shard merges its runs into a block, and the others copy it. That is today's merge, and changes no layout.

### Reads

A query gets the layout version with its ledger read. It reads each partition above the frontier and each shard through the committed round. If a copy no longer has that cut, the query starts again under a newer layout. Rows keep their partition, offset and ordinal, so cursors and exports work across a commit.

Each node keeps a *locator*: stored runs that map trace and subject fingerprints to its own files, merged in tiers. It is derived from the segments, so it needs no replication and no commit. About 10 runs on each of 28 nodes are 280 reads for a lookup.

## Why one exchange of rows, not two

An hour of Torvik is 12 billion rows, and a sort in memory holds about 2 million. Regrouping by trace first leaves 6,000 runs that each span all owners, so a block of 64 million rows is a merge of 6,000 slices of 10,000 rows, each with its own dictionary. Exchanging only trace digests for the join lets the first exchange go by owner. A block is then a local merge of 120 runs of 500,000 rows, and there is one distributed step instead of two.
