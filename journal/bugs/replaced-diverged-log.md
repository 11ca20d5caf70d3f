# A replaced log was deleted without a comparison

A limit of the manual, reproduced by the independent check of durability.

## How it showed

A batch committed on the leader and one follower. That follower was restored from an older copy while every witness was down, and elected a leader without the batch. The old leader returned after `repair_delay` and deleted its log: 0 of 10 records, health `safe`.

## Cause

Raft notices a divergence when a leader contacts the replica. No leader contacts a replaced one, and its node deleted it unopened.

## Fix

A released log replica stays in the state `leaving`, in which its node still runs it, until it has looked up its last applied batch on the leader. If the leader lacks that batch, the replica stops as diverged, and the existing repair resends its log or keeps it and blocks erasures. A leader whose log is shorter than that offset counts as lacking it; this used to be retried for ever.

A resent batch used to get a new position and new counts, so its retry got another answer than the first. The simulation hid that by checking only the count. The entry now carries the first answer, and the scenarios repeat each batch.

Rejected: letting no replica vote until every witness answers. It prevents the election, but one down node would then block every restart.

Tests: the scenarios `unwitnessed-rollback`, `unwitnessed-rollback-and-snapshot` and `unwitnessed-rollback-and-replacement`.

## Cost

Reports gain `is_redundant`, the append request one field, and a batch entry may hold a position. While the node of a replaced log is down, `recover` asks for its start or attestation. The position of a resent batch is that of the old history.

## What remained

Both were fixed later: [the last 100 ms](overwritten-acknowledged-batch.md) and [storage](storage-of-a-lost-history.md).

| Case | Why |
|---|---|
| A batch from the last 100 ms before the old leader stopped | Its disk does not say that the batch is committed, so it equals that of a leader whose last proposal failed, as at every ordinary crash. Storing the commit before the answer would add a second fsync to each batch. Resending every overwritten entry would store unacknowledged batches after each crash, at a position that another batch has, and twice if they have no ID. Neither was built. Expected failure: `known-issue-rollback-of-the-newest-batch`. |
| A storage replica on another node has taken a segment of the old history | Segments carry no term, so nothing can compare them. Not attempted. |
