# A recovery of the controllers loses a read barrier (open if no node notices the restore)

**Found by** the simulation, in 1 of about 50 runs of a scenario that rolls the controllers back while storage is down.

**Symptom.** A late link is acknowledged behind a read barrier, because no link row can be read. The controllers are then restored to before that barrier. Queries return the linked records until the next discovery finds the pending marker, which waits until every node has rejoined or is attested. That discovery removes them.

**Cause.** A barrier is an empty ledger entry, and the adoption takes only entries with content.

| Option | Result |
|---|---|
| Append a barrier if a node's tombstone set has an empty entry in the gap | Built. The scenario still failed in 12 of 12 runs, presumably because the 200 does not wait for any node to fetch the entry. Not kept |
| Append a barrier after every recovery | Kept. It fixes `--recover-controllers` and a detected rollback. The cost: no span or log is read, in a partial answer either, until every node has joined or is attested and every partition is recovered |
| Log the barrier in the partition before the 200, and offer it at the adoption | Not built. It should close the gap |

**Open.** If no running node has fetched the barrier, restored controllers start no recovery. Reads also do not wait for their rollback check.

**Tests.** `TestReadsWaitForDiscoveryAfterLostSequences`, and the scenario `known-issue-lost-read-barrier`, an expected failure.
