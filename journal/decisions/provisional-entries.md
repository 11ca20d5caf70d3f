# One unresolved late link hid every span and log record

## Problem

A batch that named an erased rider in a new trace waited for a search of that trace's link rows ([late-links.md](late-links.md)). That had two faults.

- **A wrong result.** If the search failed, a read barrier stood for the trace without naming it. With both storage nodes paused, a partial count returned 100 log records from the spill, and 0 after one span of an erased rider. None of the 100 had a trace.
- **Latency.** Searches are 250 ms apart for the whole cluster, and wait for segment builds. With 0.25% of the records dropped, the acknowledgement p99 was 263 to 291 ms instead of 30.

## Options

| Option | Result |
|---|---|
| A faster search | Without the limiter the p99 was 152 ms, and 75 ms without the wait for builds, which is unsafe. The barrier stays. |
| A local acknowledgement, with reads held at a visibility frontier | Safe in a Spin model, but one partition without a quorum freezes the freshness of all. Not built. |
| A ledger entry that lists the traces | Each sequence is a durable write on every node, so it needs the limiter again. Not built. |
| **A provisional entry in the control log, outside the ledger** | Model-checked for one trace without timing or exports, and built. |

## Design

The entries are a queue: a batch appends, and a search removes the oldest after their link tombstones. A version is two counters, and a delta the hashes of the newest entries. A search reads every partition, so it fails for all entries or for none, and the order costs nothing. If a later search asks only the holders of its own link shards, it can append the entries that fail again.

Commits and searches share only the control log. The leader's handler accepts the markers of any number of batches, and the removal names what was searched. So delegates can collect markers, and another node can search, without a change to the commands.

| Question | Options | Choice |
|---|---|---|
| Which rows wait? | Those that the link rule would remove, or the whole trace | The whole trace. The rule needs the result of the search, and waiting removes nothing. For the same reason, nodes keep only 64-bit hashes. |
| How does a scan find them? | Read the trace ID of every row; run with a mask and repeat; probe first | A count reads no rows, and must not run twice. So it probes: the locator narrows the traces, and only their pages meet the filters. A search checks the rows that it returns, which costs a lookup nothing. |
| How does a scanning node get the entries? | A call for each query; the request carries them | Up to 256 travel in the request, because the version changes with every group. Beyond that the node reads the head through its caller. |
| How long does a read wait? | A fixed time | 10 s since the queue last advanced. In an outage only the first reads wait, so they do not hold the slots of unrelated ones. |

## Rollback of the controllers

No node stores an entry, so none can prove that restored controllers have lost one.

| Option | Result |
|---|---|
| Two log replicas store each version | One more fsync before each such 200. Not built. |
| A read barrier after every restart of the controllers | The simplest. But a restart while storage is down would empty all partial reads again, in a cluster that never had a late link. Not built. |
| **Entries only within an epoch, whose start is a ledger entry** | The existing witnesses prove a rollback to before it. A restart within it commits a barrier. It ends after 10 idle seconds. |

The epoch also orders versions, whose counters a rollback reuses. A node applies a version only once it has stored its epoch, and only behind the barrier. With the barrier of a restart removed, `provisional-entries-rolled-back` returned a linked record in 4 of 4 seeds.

## Measurement

Three collectors with controllers and two storage nodes on three cores of a busy machine. 16 senders sent 160 batches of 20 traces a second; a tenth of them had a new trace of an erased rider. Three alternating runs of 20 s, in ms:

| | 0.3.0 | Provisional entries |
|---|---|---|
| Those batches, p50 | 145, 145, 146 | 7, 3, 3 |
| Those batches, p99 | 278, 252, 260 | 33, 26, 25 |
| All batches, p99 | 245, 247, 246 | 30, 7, 5 |
| A count of all spans, p50 | 15, 11, 12 | 17, 13, 13 |

The erased traces had no stored rows, so those counts probed and never waited. The probe is not measured on a large store or with a full queue.

## Cost

- A read with a row of such a trace now waits for the search, which the sender used to do. While builds lag for over 10 s it gets a 503, and the sender no longer does.
- A value that arrives between the 200 and the search can make the trace shared. Before, only one that was concurrent with the batch could.
- After a restart of the controller quorum, a cluster with steady late links reads no span or log until one discovery has passed.
- At 131,072 entries, about 8 minutes of an outage at a million entries an hour, the old path and its barrier return.

## Tests

The scenarios `provisional-entries-*`, and package tests of the set, the scan, exports and the queue. `late-links-while-builds-lag` required a 503 for the root; it now requires a 200, and that the trace is hidden from then on. The process test of partial reads required an empty count; it now requires exactly the bystander's span.
