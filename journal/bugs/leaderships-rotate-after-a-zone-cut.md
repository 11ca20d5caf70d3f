# After a zone cut, leaderships rotated and ingest stayed at half

**Found by** the independent check of overload: 18 collectors on one host, at 70% of their peak, with one zone cut off for a minute.

**Symptom.** 90 to 180 s after the cut, the cluster stored 48% of the offered rate. One node of a replica group led all three of its partitions, and passed them on about once a minute.

**Cause.** A delayed collector gives up every leadership. On a shared host the utilization of the target is unknown and counted as 0. The backlog then delayed the target, while the others were barred for a minute.

| Change | Stored share, one run each on a busy machine |
|---|---|
| None | 48% |
| A target of unknown utilization takes at most one leadership above its share, and a node with a surplus is not marked as delayed | 78%: the groups now rotated 2, 1 and 0 leaderships |
| The same cap. Once a node with a surplus is delayed, no collector on a shared host counts as delayed for 3 minutes | 118%, with even counts throughout |

**Wrong guess:** that limiting the surplus suffices. With a backlog, a node is delayed at its normal share too, so every move overloads the next one.

**Tests.** `TestCollectorWithSurplusLeadershipsIsNotDelayed`, `TestNodeOfUnknownUtilizationTakesOneSurplusLeadership`.

**Cost.** In those 3 minutes a slow collector on a shared host keeps its leaderships. Collectors with a host of their own are treated as before, so this does not explain the [collapse on 185 machines](../measurements/rounds-on-the-fleet.md), which could not be repeated. The credits that were tried for it are a redesign of forwarding and were not adopted.
