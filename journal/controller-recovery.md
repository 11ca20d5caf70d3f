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
