# A child span that was queryable after its root was dropped

## How it showed

The manual admitted it as a limit, and the independent check of links showed it in the main scenario of the requirements. After the completion, a phone replays a root span, which is dropped. After that 200 it sends a child with the address. Queries returned the child from 2.5 s to 9.6 s after its 200.

Three checks had been relaxed for it: the spill tests filed one more erasure before they counted, `tombline-load services` waited a minute for a count that was too high, and `verify` required nothing of such records until the end of a run.

## Cause

The dropped root left only a pending marker. A scan every 10 to 40 s turned markers into link tombstones, and the 200 did not wait for it.

## Options

| Option | Result |
|---|---|
| Scan sooner | Shortens the exposure and does not end it. Not built. |
| The partition leader writes the link tombstone | It cannot know whether the trace is shared, and children are in other partitions. Not built. |
| Reads wait for every marker | In a large fleet some erased account always sends, so every read would wait for a search. Not built. |
| The batch waits, or gets a 503 | The search needs storage. While storage is down, every gateway whose batches hold one erased rider would retry until its queue overflows, which is the outage that the spill exists for. Not built alone. |
| **The batch waits, and reads wait instead only while the search fails** | Built. |

## Fix

The partition leader commits the batch, so the other riders' records are safe, and returns its pending markers. A retry returns and logs them too. The receiving node frees its buffers and its place in the admission window, and passes the markers to the controller leader. That collects the markers of all nodes into groups, reads the link rows of their traces, and commits the link tombstones. Reads mask to the head, so they hide earlier and later children from then on.

The search must not wait for cuts, which take seconds, nor force them, which would shrink every segment while an erased account sends. But a job that has just named 9 riders must count as shared. So each leader keeps the trace hashes of the link rows since its last cut, and cuts only if one of them is asked for. The search starts with the spill, so storage that lags does not delay it.

If the search fails for a second, the leader commits a read barrier: an empty ledger entry. Every partition logs it after the markers, so an ordinary discovery through it settles them, also under another controller leader. Reads of the head wait for that discovery. A search that is only slow gives the batch a 503 and no barrier. Otherwise one erased account on slow storage would stop all reads.

**Wrong guess:** that masking to the head is enough. A query can read the head, be delayed, and then reach a child that was sent after the tombstone, on a node that does not have the tombstone yet. A node that is about to scan offsets which it got after its last read of the head now has the caller read it again. That is one call for each new segment that is queried. Checking every answer at its end was rejected on paper: a count cannot be checked by trace, and would be repeated for as long as an erased account sends.

## Cost

Seven processes on a shared machine with a load average of about 50, one run each. Batches of 500 new traces of one erased rider, beside a probe of other batches and counts:

| Load | Its batches, median and maximum | Other batches, median | Another erasure | 503s |
|---|---|---|---|--:|
| Single spans, idle cluster | 9 ms, 16 ms | 4 ms | | 0 |
| 10,000 traces a second, storage at 20% of a core | 231 ms, 997 ms | 4 ms | 4 to 7 s | 0 |
| 64 batches in flight, about 36,000 traces a second | 836 ms, 2.3 s | 16 ms | 7 to 11 s | 0 |

- Only a batch with a new trace of an erased rider waits. By calculation, Torvik erases 0.22% of the riders a day. If each keeps sending for 6 hours, 1.4% of the gateway batches of 25 traces wait, and 5.4% if each sends for a day. A hot erased sender makes every batch that carries it wait, and no other.
- After a burst of 32, searches are 250 ms apart. A sender with one batch in flight, each with a new trace of an erased rider, sends four batches a second. Each search adds a ledger sequence and calls every partition leader and storage node; that is not measured on a large cluster.
- Without a controller quorum such a batch gets a 503, also in a retry. A link tombstone spares its trace that for an hour.
- Behind a barrier all reads fail, also those with `allow_partial` and downloads.
- The ledger has the command `erasure.append_barrier` and the field `barrier_sequence`. The answer to an append has the markers.

## Tests

The scenario `late-links` of `TestRegressions` sends a root and then a child on a healthy cluster, without storage, without controllers, in a retry, and in a trace that has just become shared. `TestQueryInProgressIsMaskedByLinkEntriesThatPrecedeItsRows`, `TestReadsWaitForUnreadableLinksAcrossFailover`, `TestErasedSenderSharesLinkEntriesAndStallsNoErasure` and `TestWrittenMarkersAreSettledFromShardsAndSpills` cover the parts.

`TestTombstoneCheckMakesNoRPC` allowed no call for any batch, and failed with this fix: 100 sequential batches that all had new traces of erased riders made 232 flushes and 215 reads, and took 15 s. It now allows such a batch 8 calls of each method, whatever its number of records. It still allows none for replays, retries and other riders.

The three relaxations are removed. The workload of `verify` already had late roots; its checker now requires their traces to be hidden from the 200 on. With that rule and without the fix, at least 3 of the 16 default seeds failed. With the fix, 150 seeds passed.
