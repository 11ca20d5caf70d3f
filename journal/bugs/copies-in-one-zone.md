# After a zone outage, both copies stayed in one zone

**Found by** the independent check of recovery.

**Symptom.** Health was `safe`, and the loss of the other zone made the records unreadable. That included records sent after the outage.

**Cause.** The repair and the health counted holders, not zones, and nothing closed a window that was opened during the outage.

**Fix.** A shard lacks a zone if two holders share one while a stable node of another accepts shards. It then counts as under-replicated, gets a copy there after all shards that lack a copy, and releases a holder of the repeated zone. Each window caches its sets of zones, so a healthy layout is not scanned.

The open window closes at the next round, which knows the nodes that it avoids. The planner closes it only when no records arrive. Otherwise a node that fails every round would close a window each round.

**Test.** `TestCopiesSpreadOverTheZonesAgainAfterAnOutage`, with 2 and 3 copies.

**Cost.** What was written or rebuilt during an outage is copied once more, at `rebuild_rate`. The first node of a new zone fills with such copies.
