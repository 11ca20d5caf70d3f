# Recovering the control group

## Problem

With two of three controllers destroyed, reads fail closed and nothing can be attested, so intact storage replicas were unreadable for good. Forcing the survivor to be the only voter is easy. The danger is its missing tail: other nodes may already be scrubbed to a sequence that the survivor has never seen. A new erasure under that number would be acknowledged at once, with its rider still on disk. Map versions and epochs have the same problem.

## Options

| Option | Why not |
|---|---|
| Refuse filing until every node has reported its tombstone sequence, and adopt the highest | An erasure entry can also sit in the uncommitted tail of a partition that has lost its quorum, and appear later. It needs a persistent fence and a protocol across all nodes. |
| A flag that recovers at each start | Left in a service file, it would split the cluster at the next restart. |
| An offline step that skips numbers | Chosen. |

The offline step adopts the tombstones of the survivor's own node, which has acknowledged every completed erasure. Then it skips 2^30 sequences and 2^24 map versions and epochs, so nothing that the lost controllers issued is issued again. Nodes that hold an older map restart and fetch the whole map. The price is that a request which only the lost controllers knew is forgotten; the command prints the last sequence that it kept.

`TestControllersRecoverFromASurvivorThatMissedAnErasure` makes the survivor miss an erasure that other nodes have. The scenario `lost-controller-quorum` has a second surviving controller, and `TestRecoveredLedgerAdoptsTombstonesAndRules` covers the adoption.

## Adoption

### Problem

The first design assumed that a survivor misses milliseconds. One that was down while partitions were added published its old map under a new version. The nodes deleted the replicas that it did not list, counts were short with `partial: false`, and the moved slots stayed sealed. One that missed a rule change left segments with a rule version that no new node could ever get, so that node blocked all erasures.

### Options

| Option | Result |
|---|---|
| Keep unlisted directories | They hold riders that no consumer scrubs, and counts stay short. |
| The offline step asks every node | Simple, but it misses each node that is down, and an operator often stops all of them first. It would have to refuse, or need a second mechanism for late nodes. |
| Rebuild the map from directory names and Raft states | It needs no new file, but cannot tell an active replica from a joining one, or name a node that is down. |
| Each node stores its map and offers it before it joins | Chosen. The lost controllers issued one sequence of maps, so the newest one replaces the whole placement. |

### Decisions

- The planner stops until every registered node has offered its map or is attested. A map brings further nodes, which are awaited too. Reads wait only for collectors: data reaches an unknown partition only after a known leader has sealed slots under a map that lists it.
- A provisional map has a high version and possibly an old placement. Leaders compare the version of its placement, or they would undo membership changes.
- Lost tombstones and rules get new sequences, because consumers have acknowledged the gap. Every node holds a prefix of the lost entries, so one number for each gap makes an offer idempotent.
- The rules are always repeated after the gap: a segment can carry a rule version that no surviving tombstone set has. That costs one backfill in the background, for which no erasure waits.
- The join names the replica directories, and the controller refuses an epoch that it has never heard of. This guard needs no stored map.
- Controllers that are all restored from snapshots have the same fault without any flag. A node with a higher map version or ledger sequence proves it, and starts the same adoption.

### What failed

- A slot move can be in the partition logs and in no surviving map. Making the logs follow the map left 2 of 8 seeds of `lost-slot-move` with a batch stored twice (8 of 8 without it): the planner moved the slots on before their owner had copied the idempotency records back. A partition now donates only while all its slots are open.
- The first version ended the wait for a node whose map lacked one of its own replicas, and only refused its join. Reads would have continued without the unknown partition.
- The random operation first failed 34 of 100 seeds through its own setup: the only join address was the stopped survivor, a batch waited for a spill that the stopped storage node had filled, and other clients listed the erasure whose request was then lost.

## Errors in a command

A control command's error used to discard its writes and continue, so a follower that could not decode a value skipped an erasure. An explicit marker for rejections was the alternative to the chosen rule, under which only a `*status.Error` rejects: no read or decode error has a code, so a forgotten case halts instead of diverging. A joined error halts too, since one of its causes may be local. The partition state machine already stopped at an undecodable entry.

## Filing after a rollback

Restored controllers could issue a sequence again before the first heartbeat arrived. The heads were then equal, nothing proved the rollback, and the erasure completed without a tombstone on the other nodes (`rolled-back-ledger`). A hash chain over the ledger would detect this at any later time, but changes the tombstone format and detects it only after the wrong answer. A controller that leads since its own start now waits for every node's report, at most 4 heartbeat intervals. An ordinary failover waits only for the leader's own heartbeat. If every node with the lost entries stays silent for longer, the rollback can still go unnoticed.
