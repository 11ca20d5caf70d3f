# Counting the records that an erasure removes

## Problem

A mistyped ID got the same receipt as the right one. The count in a receipt is signed and never changes, so it must never be 0 when records were removed, nor above 0 for a mistyped ID. It must not scan the store, slow a burst of 20,000 erasures, or block a completion.

A row has two or three copies, and leaves them in six ways: a sweep, a backfill, a segment build, a masked merge, a round's split and a salvage. Any of these can be repeated after a failure.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Query before filing | It misses linked records, and those that are acknowledged but not yet queryable, so it can say 0 wrongly. It delays the 202, and a burst would make 60,000 lookups. |
| Hide at once, count, then release the scrub | The only one that is exact through every crash. Every writer would need a second, older view, each erased row would be read twice, and an unreadable partition would hold back the scrub of all others. |
| Add up a counter of each consumer | Copies, runs beside their merged block and repeated patches count several times, and a crash loses some, so the sum is no bound in either direction. |
| A counter in the redo log of each copy | It survives crashes, but a row moves from spill to storage to a shard, so no sum of maxima is right. Four of the six paths have no redo log. |
| Count link rows in the discovery | They count traces, and expire after 12 hours. |
| HyperLogLog | It merges and ignores repeats, but an estimate is neither exact nor a bound. |
| **The set of removed positions** | Chosen. |

## Design

A position (partition, offset, ordinal) names a row in every copy for life. Each path adds a 64-bit hash of it to a set in the node's memory, under the sequence of the erasure. A row is added before it is removed, and removed before its consumer acknowledges. So when all have acknowledged, the union of the sets is the removed rows, whatever was repeated. The leader fetches the sets, and commits their sizes with the completion. Two of 500,000 hashes collide with a probability of 7 × 10⁻⁹, which would lower the count by one.

Losing a part of a set can only lower the union, so what remains is a lower bound. It is labelled as one unless all of these hold:

- Each node has run since before the erasure, or [since it got its ID](../bugs/new-node-makes-a-count-a-lower-bound.md). It marks the sequences up to the ledger head at its start. Its own tombstones are not enough, because a damaged journal is cut short.
- No node has been decommissioned meanwhile. A new leader [reads that from the last completion](../bugs/election-makes-a-count-a-lower-bound.md).
- Each node answered within 3 seconds, and no set was truncated.

A lower bound of 0 would read as a mistyped ID, so it is left out. The counts are keyed by a random ID of their completion: a backup from another history of the cluster then cannot add one to a receipt that is already issued.

The logged command carries the stamp that the leader counted for, and completes no more. Before, it recomputed the stamp and could complete further erasures if a discovery had ended in between.

## Wrong guesses

- **`Confirm` sees every removed row.** Two fast paths skip it: rows that match only by their owner, and rows that a rule change matches. They now decode the position column.
- **A node can forget a set when the heartbeat says completed.** That stamp is the acknowledged one, which runs ahead of the completion. The leader tells the nodes instead.
- **Filing a person's other identifiers first is safer.** The device's erasure then took the count, and the person's own receipt could say 0. The console files the people first.
- **A record that was sent once is stored once.** The checker's upper bound assumed it, and simulation seed 61 failed in one of 2,000 runs at bd9acde: counts of 4 and 6 for subjects with 2 and 3 records in one batch. The counts were right. That batch had an unknown outcome when its log lost the quorum, and the recovery kept its entry. A retry does not trust an idempotency record above `may_be_lost_after_offset`, so it stored the batch again, as the manual says. The histogram of its 13 stored records read 13 before the retry and 26 after it, before either erasure was filed. The simulation allowed that in reads, but not in receipts. The bound now takes such a batch once more for each log recovery, if a retry that was not replayed began before the completion. Counting by ingest ID in the product was rejected: a row does not carry it, and the receipt would disagree with `/count`.

## Measurements

`tombline dev`, three nodes with `GOMAXPROCS=2`, on a shared machine. 2.6 million records, and 20,000 erasures of their riders at once. The runs alternate between 45c74a9 and its parent.

| | Without the count | With it |
|---|---|---|
| Completed in, s | 6.3, 5.5, 6.8 | 6.7, 6.2, 6.4 |
| CPU-seconds of all nodes | 28.3, 27.4, 28.8 | 29.3, 28.4, 29.6 |
| Records gone, by `/count` | | 884,512; 906,334; 883,693 |
| Sum of the 20,000 counts | | the same, with no lower bound |

The count costs about 3% of the CPU of the burst. On that ledger a summary of all 20,000 takes 0.4 s, their receipts 2.9 s and a lookup 6 ms.

In 40 simulation seeds, which inject faults all the time, 314 of 713 erasures had an exact count, and the rule `removed_count` found no violation.

## What is left

- After a restart the count is often still complete, because another copy had the same rows. Nothing proves that, so it is labelled.
- A node holds 2 million hashes. A burst of 20,000 mean riders on day 30 is 10 billion rows, so most of its receipts would give a lower bound of 16 rows a node. That still tells a right ID from a wrong one. It is not measured at that size.

## Drops by service

A service name can hold a subject, and drop counts outlive erasure, so the log has a keyed digest of the name. Names come from the leader's memory or from the stored records. A batch without a dropped record runs no new code but one length check. Parsing and filtering a phone batch of 10 records that are all dropped took 3.8, 3.9 and 3.9 µs, against 2.9, 3.5 and 3.2 µs before.
