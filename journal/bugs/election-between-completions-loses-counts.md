# An election between two completions left erasures without a count

**Found by** reading: it was a documented limit of [the count of removed records](../decisions/removal-count.md).

**Symptom.** Two erasures were open together, the first completed, and the controllers elected a leader. The second got no `removed_record_count`.

**Cause.** Two copies of a row can credit different erasures, so the leader subtracts the rows that it has already counted. Only its memory had them.

**Fix.** From cluster version 3, a completion that leaves an erasure open first copies its rows into the memory of each controller, and commits the ID of that copy. The next leader loads it, with the earlier copies that it names, from any controller. If none has them all, the count stays unknown.

Two other designs were rejected by reading:

- **The nodes keep the sets of completed erasures.** A set grows after its completion, by late links, and a restarted node lacks its part. The second count could then be too high, which no label covers.
- **Compare with the open erasures at the first completion.** A copy can still credit a row of a late link to the second erasure afterwards.

**Test.** `TestOverlappingErasuresKeepTheirCountsAcrossElections`.

**Cost.** Such a completion sends 8 bytes for each row to each controller, and waits up to 100 ms for a slow one. A controller holds up to 32 MiB. One field in `e/state` and in the command.
