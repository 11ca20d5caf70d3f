# `recover` gave up records whose last copy is the run of a failed round

**Found by** the simulation, in 1 of 240 seeds with mostly restores and lost disks (seed 956316 with those operations). 96 repetitions of that seed passed.

**How it showed.** After `recover` had reported lost shards, 2 records were missing. The checks excuse that only if no surviving disk had them.

**Cause.** A holder stops with the run of a round that then fails. The next round stores those rows in a new window on other nodes, and both of those disks are lost. The holder returns, and keeps the run while it cannot release its old shard. `recover` looks for copies of the lost shard only, so it reports the rows as lost.

A scenario with that order and running clients gave the same violation in 6 of 24 seeds. In the three that we examined, the missing record was only in such a run. For the original run this is inferred: its disks were not kept, but its log shows the failing releases.

**Fix.** A node deletes such a run only once each row shard of the next two windows has a holder that responds, or is declared lost. In the second case it scans the offsets of the run, and stores the rows that no read returns as new batches.

| Option | Outcome |
|---|---|
| Adopt the run as a part of the lost shard | The later round may have given a row other owners, and so another shard. It needs the same scan, a new chain operation and a protocol with the controllers. Not built. |
| **Store the missing rows through the log** | The leader filters them, and the node needs no new message. |

The node has no ingest IDs, so a later retry would restore the same rows. Each returned part therefore has an ID from its position and a number. A restoration ends that sequence with an empty batch, and counts the parts before it as stored. Whichever comes second adds no duplicate.

**What is left.** If no row shard survives at all, retries are stored whole, and the run is not used. A retry that comes first decides alone. If another shard of the window survives, a row without owners whose link shard is lost stays out: the later round may have put it there with an owner, whose erasure leaves no link tombstone.

**Tests.** `last-copy-in-a-failed-round-of-another-window` now requires every record, and the same count after a retry. Its steps failed in 4 of 10 seeds before; in the others the next round continues the same window, or the run has committed.

**Cost.** One more commit for the first restoration of a batch.
