# A provisional node took no copy although no other node could

**Found by** the independent check of the operator's tools.

**Symptom.** While one controller was down, a third storage node did not replace a failed replica. And a node in a second zone got nothing, so both copies shared a zone with the health `safe`.

**Cause.** [Provisional nodes](unknown-node-after-recovery.md) were left out whenever enough other nodes existed, whatever their zones or replicas.

**Fix.** One rule for replicas and shards uses a provisional node if it adds a zone that the copies need. A storage replica that no other node can take goes to one too.

**Test.** `TestProvisionalNodeTakesOnlyWhatNoOtherNodeCan`.

**Cost.** In those cases such a node has records, and blocks no erasure if only lost controllers knew it.
