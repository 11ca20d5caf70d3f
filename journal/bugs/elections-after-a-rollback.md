# Elections between a disk snapshot and its restore

Found by the second independent check of the changes: a reused term hid a divergence, and a returning log won an election.

## How it showed

The leader C stops, and the disk of B is copied. A and B elect a leader and acknowledge batches. B is restored while no witness runs, and elects a leader with C. Then A returns.

| Elections of A and B | Result |
|---|---|
| One | Both histories had term 3. A followed the new leader without a resend: 13 batches were lost, with health `safe`. |
| Several | A had the later term and won the next election. B and C stopped as diverged, so the partition had no leader. |

The rollback scenarios had missed both, because they stop a follower and so hold no election before the restore.

## Cause

Raft takes two entries with equal index and term for equal, which requires that no voter votes twice in a term. A vote compares only the last entries, which requires that a log with a later term has every committed entry. A rollback breaks both.

## Fix

A candidate skips a random number of terms, up to 2^20, so two histories share a term about once in a million elections after such a restore. Every existing comparison of terms then tells them apart, in the control group too. The library always campaigns in the next term, so the replica steps a `MsgTimeoutNow` of a later term, and removes from the vote requests the context that would override a lease.

A vote request lists the first index of each term of the log, and of the recent terms in a partition's snapshot. A voter ignores a candidate with another term at the voter's commit index. If the list starts after that index, it votes only after 5 s without a leader. So B and C keep the leadership, and A alone stops and resends.

Rejected: comparing the term tags between a follower and its leader. They are known only once applied, so Raft would have mixed the logs by then, and the control group has none.

## Cost

Terms grow by about 500,000 an election, and take a few more bytes in each message. An election takes up to 5 s longer if it needs a voter whose commit index is in an earlier term and before the candidate's list. A candidate of an earlier release skips no term and sends no list.

## What remains

By the code, A can still win if its list starts after the divergence, and it reaches B or C while those two cannot elect a leader for 5 s. That first took 16 terms in the lost history of a partition, or one compaction of the control log. A partition now keeps up to 256 terms that one of its logs has not passed, which can add 18 KB to a poll, and [the control group 4,096](snapshot-hides-a-lost-history.md). Any bounded list leaves the case, and a list without a bound grows with each election. The voter of a partition then stops as diverged. It cannot tell A from a correct log that is far ahead, and refusing for ever would block the election after an ordinary failure. Expected failure: `TestDivergedLogWithoutTermHistoryLosesElection`.

## Tests

`internal/replication/multiraft/rollback_test.go`, and the scenario `rollback-of-one-election`, which failed in 4 of 4 seeds before the fix.

With a `copyAge` of 24 s, in which the log is compacted, that scenario failed in 3 of 4 seeds before the fix. Now it has a leader and every batch, but 5 of 172 runs failed later: in 3 a receipt counted too few removals, and in 2 [link rows of a subject](discovery-in-a-lost-history.md) were on a disk after its erasure had completed. Both are fixed, and that variant is `rollback-of-a-compacted-election`.
