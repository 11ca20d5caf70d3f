# Committing the layout and placing shards

## Problem

[Regrouping](regrouping.md) needs a committed layout of about 160,000 shards that every node follows, that survives a recovery of the controllers, and whose placement fills unequal disks evenly and rebuilds 25 TB in 8 hours. Partition placement counts replicas, and rebuilds each from one source.

The numbers are from the model in `internal/catalog`, whose nodes do what the layout says. Only the section that says so is from real processes.

## Where the state lives

| Option | Result |
|---|---|
| Commands of its own for register, commit and close | A commit would have to repeat the checks of the registry at apply time, and the permission to wipe a node would race with a new shard on it. Not built. |
| **A part of the registry's one command** | The leader computes a delta with pure functions, and it commits only under an unchanged registry version. The price is that a completion in flight is retried twice a round. |

The starting design compares the stamps of a round with the completed sequence at the commit. That would refuse most rounds: 7 erasures complete in 30 s, and they complete rightly, because each holder has scrubbed the run in its segment set. The commit therefore compares with the completed stamp at the registration. A holder's floor is at least that, and each later completion has waited for its watermark.

## Distribution

A delta holds whole windows, so any node can build one from its layout, without a log of changes. Each commit changes the size of every shard of the open window anyway. 720 windows on 28 nodes are 1.7 MB, and one window of 3,000 shards on 1,000 nodes is 34 KB, which the leader sends to 16 nodes. A digest over all windows makes a node with another history notice it.

After a recovery of the controllers the layout keeps its old version until every node has offered its own. Raising it at once, as the map does, would let a node overwrite a newer layout with the survivor's before it has offered it.

## Placement

Shards go to nodes in proportion to free bytes. In a steady state the used bytes are then proportional to the free bytes, so all disks have the same fill: 27 disks of 16, 32 and 48 TB were all 81% full after 1,000 windows. An empty node would take five times the mean, so its weight is capped at 1.5 times the share of its capacity.

Partners are neighbors on a ring. Deriving them from the existing shards was rejected on paper: it needs a scan of the layout for each window, and each pair that is formed while a node is down would stay for ever.

The number of partners, 12, is a compromise. These figures are calculated for 25 TB a node, 100 MB/s that a source can spare, and 4% of the nodes lost each year:

| Partners | Rebuild | Losses a year at 28 nodes | Pairs whose simultaneous loss loses records, at 28 / 1,000 nodes |
|--:|--:|--:|--:|
| 1 | 69 h | 1 in 2,800 | 4% / 0.1% |
| 9 | 7.7 h | 1 in 2,800 | 33% / 0.9% |
| **12** | **5.8 h** | **1 in 2,800** | **44% / 1.2%** |
| all | 3.8 h at 28 nodes, limited by `rebuild_rate` | 1 in 1,900 | 100% |

Losses a year are 28 × 4% × (partners × 4% × rebuild time / 1 year). More partners do not lower that, because each shortens the rebuild and adds a node that must survive it. They only add to the risk of simultaneous failures, so 12 is the 9 that a rebuild in 8 hours needs, with a margin. A loss takes up to a twelfth of one node. With `storage_copies: 3`, no two failures lose a stored record, for half as much disk again.

The time to rebuild 25 TB from 12 partners, with 100 MB/s a source and 64 MiB/s a destination, has a bound of 5.8 h:

| Planner | Time |
|---|--:|
| Least loaded node, then its least loaded partner; 4 GiB in flight for each destination | 10.6 h |
| The same with 8 / 16 GiB in flight | 9.5 / 8.4 h |
| Ties broken at random again after each shard; 4 GiB | 7.1 h |
| **The same with 8 GiB in flight for each source** | **6.8 h** |

My first guess was too little work in flight. The larger cause was that one order of ties repeated the same pairs throughout a window, so partners held 72 to 138 of a node's shards instead of 96 to 120.

A step of the planner takes 0.35 ms on a healthy layout, because it skips each window by a summary of its nodes, and 27 ms during a rebuild.

## On real processes

One run on one shared machine: 3 collectors, 6 storage nodes, 300,000 records a second, rounds of 3 s and a repair delay of 20 s. After a storage node was killed, the highest sample of the spill was 59 MiB, and it was empty 11 s after the kill. The 16 shards of the node (125 MiB) had two copies 23 s after it.

## On separate machines

One run each, under stock traffic, with three disks of twice the size. [The figures of 0.2.0](../measurements/figures-of-0.2.0.md#losing-a-storage-node) have the last two rows in full.

| Storage nodes | Load | Lost | Rebuilt in | Failed attempts |
|---|--:|--:|--:|--:|
| 26 of one core | 1.6M records/s | 3.0 GiB | 23 s | 9 |
| The same, idle but merging | 0 | 4.1 GiB | 21 s | |
| 28 of four cores | 3.1M records/s | 3.0 GiB | 6 s | 0 |
| The same | 3.1M records/s | 8.1 GiB | 12 s | 0 |

The nine refusals were [handovers](slow-collectors.md#handovers-answered-503), fixed before the later rows. On one core, the rate is a sixth of the 868 MB/s that 25 TB in 8 hours need: a source shares that core with its rounds and its network. The runs are too short for a steady rate, because a node holds about 100 shards and the last ones come from few sources.

## Left out

Old shards do not move to a new node. It takes new ones at once, and the disks are even after one retention period. If every disk is full, two nodes must be added.
