# Two batches report one position after a log recovery

**Found by** a run of all tests, in `restart-of-a-seed-before-its-table-write`.

**Symptom.** A batch got its 200 with the position 0:59. Its retry later got 0:58, and another batch got 0:59. No other rule of the history was broken. That scenario failed in 2 of 192 runs, and `deposed-seed-without-the-spill-of-a-snapshot` and `killed-seed-without-the-spill-of-a-snapshot` in 4 of 96 each. At 0.4.0, whose simulation has another workload, the first passed 192 runs.

**Cause,** by reading one history. The seed was a deposed leader, and its tail had an attempt of each batch. The recovery keeps that tail at its offsets, while the lost leader had acknowledged the first batch one offset later. Resent copies are not the cause: they get new positions. Whether 0.4.0 does the same under this workload was not tested.

No survivor can tell that history from one in which the same entries were acknowledged, and the seed had only not learned of their commit. So either the position of the first history is reused, or the response of the second changes. `recover` already declares that responses above `may_be_lost_after_offset` may be lost, and a resent copy gets a new one too.

| Option | Verdict |
|---|---|
| Discard the tail of the seed, and resend it | The seed would have to truncate entries that may be committed, and resend them before any 200. Not built. |
| Report the offset of the same index under the new recovery count | Unique, but the restoration of a retry must reverse it, and the last index that the seed has reported need not be durable. Not built. |
| Change the position of every tail | Built first. `retry-of-the-tail-of-a-seed` failed: a follower whose leader was never replaced must keep the first responses. |
| **Report the offset with the highest bit of its index set** | Needs no map to reverse, and no new field. The position stays above `may_be_lost_after_offset`. |

**Fix.** The leader applies that bit to a replay whose offset is above the kept one, at most `seed_through`, and not confirmed by storage, if the recovery has `may_be_deposed`. The controller leader sets that unless the last leader that has reported to it had the last term of the seed, or none has reported and [the seed was a follower](follower-tail-loses-its-position.md). Rows and idempotency records keep their offsets. Both fields exist from cluster version 3.

**Cost.** The retry of a batch that such a seed had, and that was really acknowledged there, now gets another position. Such a position lies outside a later `lost_through_offset` of the same log, although its rows can be inside.

**Limit.** A leader that acknowledges and is destroyed before any of its heartbeats arrives leaves no evidence, so its positions can still be reused.

**Tests.** The five scenarios of a deposed seed now compare each position with those of the lost log. Two of them failed in one of two runs each before the fix. `TestOnlyTheUnconfirmedTailOfASeedReportsOtherPositions` has the bounds.
