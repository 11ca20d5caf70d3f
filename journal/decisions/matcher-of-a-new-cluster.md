# The matcher of a new cluster

**Problem.** Matcher 5 is the first behind a cluster version. The [earlier plan](matcher-upgrade-scan.md#the-next-matcher) selects a matcher by the `upgrade` of the rules alone. But rule version 0 is no ledger entry, and means matcher 4 in a cluster of 0.4.0.

| Option | Result |
|---|---|
| A new cluster commits the upgrade too, after its first placement | It races with the first batches. One batch before it gives the cluster the slow paths of a rule change for a whole retention, and a `linked_since` 12 hours ahead. |
| Commit it at the formation | The cluster version is not decided yet, and a node of 0.4.0 may still join. Every cluster would start at sequence 2. |
| Select the matcher by the cluster version | Nodes learn of a finalization at different times, so copies would derive different link rows under one rule version. |
| **The first placement records the matcher, and the map carries it** | Chosen. A node that has a partition has that map, so no record meets another matcher. |

The options were compared by reading the code. A matcher asks for the map at each call, so no order of startup matters. A restore into a new cluster appends the upgrade before any node has joined, so it raises the cluster version at once, and refuses nodes of 0.4.0.

**Test.** `TestMatcherVersionFollowsTheFormationOrAnUpgrade`, and a case before the upgrade in the test of each fix.
