# A recovery of the controllers loses a read barrier (open)

**Found by** the simulation, in 1 of about 50 runs of a scenario that rolls the controllers back while storage is down.

**Symptom.** A late link is acknowledged behind a read barrier, because no link row can be read. The controllers are then restored to before that barrier. Queries return the linked records until the next discovery finds the pending marker, which waits until every node has rejoined or is attested. That discovery removes them.

**Cause.** A barrier is an empty ledger entry, and the adoption takes only entries with content.

| Option | Result |
|---|---|
| Append a barrier if a node's tombstone set has an empty entry in the gap | Built. The scenario still failed in 12 of 12 runs, presumably because the 200 does not wait for any node to fetch the entry. Not kept |
| Append a barrier after every recovery | Not built. All reads of spans and logs, partial ones too, would fail until every lost node is attested and every partition recovered |
| Log the barrier in the partition before the 200, and offer it at the adoption | Not built. It should close the gap |

**Test.** The scenario `known-issue-lost-read-barrier`, an expected failure.
