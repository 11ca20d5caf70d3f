# After a restart of the controllers, reads waited for every open erasure

**Found by** a [fault run under overload](../measurements/reads-under-power-losses.md), in which 173 reads failed behind one read barrier.

**Symptom.** Controllers that restart within an epoch commit a read barrier. No span or log was read until discovery had passed it, and discovery takes the ledger in order. So a burst of erasures, or one with millions of traces, stopped those reads for as long as its discovery took.

**Cause.** The barrier stands only for pending markers whose provisional entries may be lost. The linked records of an open erasure are readable anyway. One cursor served both.

| Option | Verdict |
|---|---|
| Cancel the running pass, and search for the markers first | Recurring barriers, as with a full queue, would starve the erasures. |
| **A search of its own beside the discovery** | Chosen. It waits until every partition has logged the barrier, lists the link rows with a marker, and passes those that the queue lacks to the search that provisional entries get. It commits no link tombstone for a subject. |
| The same after a proven loss of ledger entries | Not done. Those can include the link tombstones of an erasure that a client has seen completed, so that barrier still needs the discovery, and so does a later one until then. |

The command `erasure.end_barrier` records the result. It needs cluster version 3.

**A second bug in the same wait.** The retry of a lost batch [waits for the discovery](lost-retry-restores-erased-records.md) of all earlier erasures. It used the loop of the barrier, which takes the barrier anew when an epoch starts. So the first late link after 10 idle seconds ended that wait at once. Found by reading; shown only in a package test.

**Cost.** Without a backlog, the markers of a barrier are read twice, and can get two equal link tombstones. The ledger state and the head have the field `searched_barrier`.

**Tests.** These failed before: `TestReadBarrierOfARestartWaitsForNoEarlierErasure`, `TestDiscoveredHeadWaitsAcrossTheStartOfAnEpoch`, and in 4 of 4 seeds the scenario `provisional-entries-behind-erasures`, which loses an entry in a rollback and holds the discovery. It passes in 20 of 20.
