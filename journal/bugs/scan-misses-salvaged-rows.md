# Streaming reads missed salvaged records

**Found by** the simulation (`lost-commit`), once [retries restored](retry-of-a-partly-lost-batch.md) the records that a scan did not find.

**Symptom.** After a salvage, a retried batch was stored twice. Exports and the other streaming reads use the same scan, so they could lack those records without an error.

**Cause.** A salvage commits its runs without moving the frontier, and a stream read the shards only through the frontier. Searches and counts read whole shards. The rows appeared once a later round had passed their offsets.

**Fix.** Until then, a stream first reads the shards above the frontier of such a partition. Its other passes skip those positions, so a round that commits meanwhile repeats nothing.

**Test.** `TestSalvagedRowsAboveTheFrontierAreReadOnce`.

**Cost.** One more pass over the shards in that period, which lasts until the window expires if the whole log and storage of a partition were lost.
