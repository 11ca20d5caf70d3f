# Without rounds, a linked record outlives its link (open)

**Found by** the independent check of answers, as `link_expires_before_linked_record`. 7554404 has it too.

**Symptom.** With `regroup_interval: 0s`, the record that names a rider arrives before another record of its trace, and expires first. An erasure between the two expiries completes, but leaves the second record in queries and in exports that were created after the first expiry. The receipt omits their downloads. The gap is the time between the arrivals, and ends when the second record expires. A downloaded file stays unlisted.

**Cause.** A segment of a storage replica holds records and link rows, and expires as a whole. Only a round writes the owners of a trace onto its later records. [The earlier fix](links-expire-without-rounds.md) protects only the exports that exist at the expiry. By the code, rounds that fail for a whole retention have the same effect.

**Attempt.** Storage replicas kept their segments for `retention` plus `link_horizon`. The linked record was then erased in the scenario, but the naming record was still returned after its retention. The gap also only moves, because the linked record is kept longer by the same time. It was undone.

| Other option, not built | What it needs |
|---|---|
| Replace an expired segment by one with only its link rows, for 13/12 of `link_horizon` | The right fix. A store needs two durable starts, one for records and one for links. Queries and exports detect expired rows by the start, and discovery, rounds, repair and rebuilds also read it. So it changes the state file and the transfer protocol. |
| Keep the segment and hide its records | The same two starts, and the bytes of records stay on disk beyond `retention` |
| Log the link rows again before they expire | A new arrival changes which traces count as shared, and a search in progress can miss both copies |
| Run rounds despite `0s`, one horizon ahead of the expiry | It contradicts the documented setting, and needs two storage nodes |

There was no time to build the first option and test it under faults. A mistake in it would affect every cluster, and the default configuration passes the same scenario.

**Tests.** `TestRegressions/known-issue-link-expires-without-rounds` is the expected failure, and showed in 20 of 20 runs. `TestRegressions/linked-record-outlives-naming-record` is the same case with rounds, and passes.
