# A search for links missed the veto of a new alias

**Found by** reading, as a lead of [the veto in an added partition](veto-in-an-added-partition.md). It was not shown on real processes.

**Symptom.** A stored record has another rider under a key that is no alias yet. An erasure is filed, the alias is added, and a mention of the erased rider arrives in that trace. The identity must veto it, but the trace lost its unnamed records.

**Causes.** The record has no link row, so only a read of the record under the new rules shows the identity.

1. A pass took its rules at its start, and then waited for the next cut of each partition. Without an earlier rule change, it read no records at all.
2. The search for a marker has current rules, but made no node wait for them. A node that lacked the alias read the record without its identity.

**Fix.** A pass takes the rules anew before it resolves each group of traces or markers, as it does the map. Any search that may read records makes the nodes wait for its rules. Failing the commit after a rule change would also do, but repeats a pass of minutes and reports a blocker.

**Tests.** `TestPassReadsTheVetoOfAnAliasThatFollowsItsStart` and `TestSearchForAMarkerWaitsUntilTheNodesHaveItsRules` got an erasing link tombstone without the fix.

**Cost.** One read of the rules for each 32,768 traces. Just after a rule change, a search waits until the nodes have it. Not measured.
