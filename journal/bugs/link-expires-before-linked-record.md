# Without rounds, a linked record outlived its link

**Found by** the independent check of answers. 7554404 has it too.

**Symptom.** With `regroup_interval: 0s`, the record that names a rider arrives before another record of its trace, and expires first. An erasure between the two expiries completes, but leaves the second record in queries and in exports that were created after the first expiry. The receipt omits their downloads. The gap is the time between the arrivals, and ends when the second record expires. A downloaded file stays unlisted.

**Cause.** A segment of a storage replica holds records and link rows, and expires as a whole. Only a round writes the owners of a trace onto its later records. [The earlier fix](links-expire-without-rounds.md) protects only the exports that exist at the expiry. Rounds that stop have the same effect: the window of the naming record expires with its link shards, while the linked record is still in a storage replica.

**First attempt.** Storage replicas kept their segments for `retention` plus `link_horizon`. The linked record was then erased in the scenario, but the naming record was still returned after its retention. The gap also only moves, because the linked record is kept longer by the same time. It was undone.

| Other option | What it needs |
|---|---|
| Replace an expired segment by one with only its link rows, for 13/12 of `link_horizon` | Built. I had guessed that it needs a second durable start, in the state file and the transfer protocol. The level in the segment header is enough, and every copy carries it. |
| Keep the segment and hide its records | The same two starts, and the bytes of records stay on disk beyond `retention` |
| Log the link rows again before they expire | A new arrival changes which traces count as shared, and a search in progress can miss both copies |
| Run rounds despite `0s`, one horizon ahead of the expiry | It contradicts the documented setting, and needs two storage nodes |

**Fix.** Retention rewrites an expired segment with only its link rows. Those stay until the last record that they can link has expired: one horizon or one retention, whichever is shorter, plus the span of a merge. Exports and owner lookups take the last such segment as the end of the expired records. An expired window keeps its link shards for the same time, unless rounds have passed the records that it can link.

The first version of this fix had three faults, found by reading it. It dropped all retained link rows when a later segment was corrupt or the disk was full. It did not cover windows. And an export no longer noticed that a row had expired before its owner lookup, because the start of the store had not moved.

**Wrong guess.** A simulation of rounds that stop passed without the fix, and so did the first test on real processes. The latter erased within the 5 s for which the check for exports keeps every expired window.

**Cost.** Nothing while rounds run. Without them, each expired segment is read once more, and keyed digests stay up to 13 hours beyond the retention. A corrupt segment keeps its records for that time too, and so did [any on a full disk](expiry-on-a-full-disk.md).

**Tests.** `TestErasureRemovesLinkedRecordAfterNamingRecordExpires` fails on real processes without the fix, in both cases. Also `TestRegressions/linked-record-outlives-naming-record-without-rounds`, `TestLinkRowsOutliveTheirExpiredRecords`, `TestCorruptExpiredSegmentKeepsEarlierLinkRows` and `TestExpiredWindowKeepsItsLinksWhileRoundsFail`.
