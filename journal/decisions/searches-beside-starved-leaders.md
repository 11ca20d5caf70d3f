# Searches and reads beside new and starved partition leaders

## Problem

[On 500 machines](../measurements/where-the-time-goes.md) a search for late links took 12 s, and over half of the reads failed. The reproduction here has three partitions on nine single-threaded collectors. The replicas of one partition after another get a quarter of the CPU time that a leader needs, about 3% of a core, for 30 s. A count starts every 2 s for two minutes. The controller moves the leadership about ten times, mostly among equally slow replicas.

Logs of each wait and build showed:

- Searches [waited for builds on any leader](../bugs/search-waited-for-builds-of-listed-batches.md), not only on new ones.
- An inherited range costs as much to decode as to build: 5.2 and 4.2 s for 70,000 rows. A search needs only the first half.
- The next handover came after about 9 s, and started the same work again.
- The former leader had often finished the largest range within seconds. Its successor then spent 13.5 s on it, and a copy takes 1 to 2.3 s.
- A read failed 10 s after its start even while entries were being resolved, and after 3 s without a current spill.

## Changes

Each row includes those above it. The host had load averages of 130 to 270 on 32 cores, and up to three runs shared four of them. **The rows ran one after another, and only fc78f03b was repeated between them,** so small differences mean nothing.

| Build | Failed counts of about 60, with moves for load | Slowest count, s | Longest erasure, s |
|---|---|---|---|
| fc78f03b | 16, 15, 23, 28 | 10.1 to 10.7 | 25 to 56 |
| A search waits for the listing of an applied batch. A read waits while entries are resolved, and while builds are late. Inherited builds are not paced. | 28, 35 | 10.5, 18.1 | 40, 62 |
| A new leader decodes all inherited ranges before it builds one | 12 | 13.7 | 61 |
| No handover before the inherited builds have ended, for up to 18 s | 4, 2, all at the spill | 15.9, 14.6 | 37, 37 |
| A complete read waits for a leader that is slow to report late builds | 0, 6, 0 | 7.4, 13.0, 6.1 | 25, 51, 26 |
| A new leader copies segments from the one that has handed over | 0, 0, 0 | 7.0, 8.2, 5.5 | 31, 35, 30 |
| That copy may take 4 s instead of 2, on a later main | **0, 0, 0, 0, 0** | 13.1, 12.3, 8.6, 4.9, 8.7 | 30, 48, 42, 27, 31 |
| All but the decoding and the copy (4305d6dc) | 16, 11 | 10.1, 10.3 | 38, 31 |

So the scheduling alone gains little here: the gap in the searches must fall below 10 s. Without the moves for load, no count failed before or after the second row, in one run each.

**Late builds.** What counts as current is unchanged. A leader answers `overloaded` during the first 18 s of its term, and while its oldest unbuilt batch is 12 to 30 s old. A complete read then tries again, and otherwise fails as before, so a stuck disk holds no query slots for long. A partial read does not wait.

**The copy** comes only from the leader that asked for the campaign, whose whole log the replica had. That is the trust of a follower that copies from its leader. The decoding stops at half of the memory limit, at a large batch and at a recovery; the search then waits for the segment.

A second workload had ten partitions on twelve collectors, two of them starved at random, and 1% erased senders. It was too noisy to rank anything. The median count took 1.0 to 4.0 s before, and 0.6 to 3.9 s with all changes. No count failed in 3 runs before or 5 after, but 10 did in one of 3 runs of 4305d6dc, and 2 reached the query timeout in one of 2 runs of 2db9d77c.

## Not built

| Option | Why |
|---|---|
| Keep each partition's response across retries; retry a group before the other delegates return | By reading, they save only the repetition of the fast calls. The work of the slow leader survives a retry already. |
| Hold batches while inherited ranges are unbuilt | Admission does so once they are 7 s old, which is soon after a takeover. Until then, decoding took twice as long a batch. |
| The former leader builds all its ranges | It is the slow node. |
| Serve a spill that is up to 25 s old | The age of an inherited batch is unknown: a standby applies it late. |
| Omit provisional rows that are younger than 30 s | No read would wait, but a record of a shared trace could appear, vanish and return. |
| Hedge the storage reads of a search, or hedge lookups earlier | No time, and no failure here had that cause. |

By their constants, four overlapping searches of 120,000 entries hold 50,000 entries a second up to 9.6 s each. That was not measured again.

## Left open

- A scan waits for all entries that its node knows, not only for those before the query and its rows. So a hedge, and the read of storage after that of the spill, each wait for a later search.
- A leader that needs over 10 s to decode its inherited ranges still fails reads. After a power loss there is nothing to copy.
