# Erasures wait for space at their source

**Problem.** Erasures may use the disk reserve, and what they write grows with their traces. A controller at 0 bytes cannot commit the join of the storage node that would free its disk. See [the bug](../bugs/erasure-fills-the-disks-of-the-controllers.md).

| Option for derived links | Result |
|---|---|
| The controller leader refuses deposits | The record is removed anyway, so its link is on one disk only (I13), and the growth moves to that disk. Built as 450d3be6, and reverted. |
| The write of the redo log waits for the deposit | It holds the scrubber of the store, which the transfers to storage need. Not built. |
| Charge deposits to [the share of late links](share-of-the-disk-reserve.md) | Link tombstones can use that share for 13 hours, and every erasure would wait as long. Not built. |
| Pause all sweeps above a limit | That also stops sweeps that derive nothing, and each store overshoots by a redo batch. Not built. |
| A sweep fails at the first record that needs a link above the limit | **Chosen.** The backlog drains without any sweep, and a record needs no link once discovery has passed it. |

The limit applies only below the reserve, and is at most 16 MiB, so that a controller can measure its deposits by reading them. That needs no counter in the replicated state, and survives restarts and elections. The size on disk would be the wrong measure, because it stays high after a deletion until a compaction.

[Segment builds](../bugs/deposits-fill-a-critical-disk.md) leave their removals to a sweep while the limit applies. Transfers, rounds and the scan of the upgrade never wait: they free space, or the backlog waits for them. Their deposits are outside the limit.

| Other writes | Rule |
|---|---|
| Link tombstones of discovery and of derived links; retained links | Wait while a running node has less than a quarter of its reserve. With 4.3 million traces, the free space stayed at 63 to 64 of 256 MiB. |
| Filings | 503 while a controller has less than that. |
| Up to 256 of either | Always proceed, because late links or another program can take a disk that far, and ordinary erasures must then complete. After a refusal, no pass starts until there is space: each would append its first 256. |
| The copy of a segment in a backfill | Leaves a sixteenth of the reserve. The half that merges leave would block erasures beside a follower at its limit. |
| The [links of expiring records](../bugs/links-expire-above-the-budget.md) | Retention must not wait, and they replace the records that it deletes. They count towards the backlog of their node, and reach the ledger as retained links. |
| The [subjects of shared traces](../bugs/uncounted-kept-traces.md) | No new rule. Rounds write them, and a node below its reserve takes no round. |
