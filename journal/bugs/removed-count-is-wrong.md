# Receipts gave wrong counts as exact

**Found by** the independent checks of filing, histories and exports.

The [count](../decisions/removal-count.md) is the number of distinct positions that the nodes have removed for an erasure. Four assumptions behind it were wrong.

| Symptom | Cause | Fix |
|---|---|---|
| 6 for 5 records whose resource has the ID | The predicate also confirms dictionary entries, as rows with the position 0 | Such a row is evidence of a match, and no record |
| 101 where one record went | Rows were removed by their owner from the run of a round that then failed. The trace had become shared, so their sources stayed | A removal from the split, the build or the run of an attempt carries its round. It counts once the node has seen that round commit, or if another copy was removed too. Otherwise the count is a lower bound |
| A summary of 41 for 21 records | One copy credited the rider, its owner. A paused one met both tombstones, and credited the device that it names | The leader gives each position to the earliest erasure, and remembers the positions of a completion while an erasure that overlapped it is open |
| Exactly 0 for a rider with 20 records | All of them counted for the device in the same batch | A node notes every erasure that covers a removed row. One that has such a note and no count of its own is unknown |

## Wrong guesses

- **A fixed rule for the credit would make the copies agree.** A row has its owner in a shard and none in its partition, so they see different erasures first.
- **`Confirm` sees all subjects of a row.** Two shortcuts leave out the resource, where `device.id` usually is. They are no longer taken for a row with several candidates.

**Tests.** `TestDictionaryEntryIsNoRemovedRow`, `TestRemovalFromARunCountsOnceItsRoundHasCommitted`, `TestRemovalNotesEachErasureOfARow` and `TestEachRowCountsForOneErasure`.

**Cost.** A removed span or log record is matched a second time. The leader keeps up to 32 MiB of positions. The peer message has a further field.

A new controller leader does not know the positions of earlier completions, which was [a further bug](record-counts-twice-after-an-election.md).
