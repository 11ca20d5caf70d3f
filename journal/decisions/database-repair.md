# Repairing a damaged Pebble database

## Problem

One flipped bit in a table of `idempotency/` made the collector exit at each read of that block. It restarted, regained its leadership and exited again, and blocked erasures meanwhile. Pebble's default handler of corruption is fatal.

Reading Pebble 2.1.7 showed two worse cases, both silent.

| Damage | What Pebble does | Result |
|---|---|---|
| A record of `MANIFEST` | Takes it for the end of the file (`version_set.go`), then replays the newer logs | Writes from the middle of the history vanish. In the simulation, a retry was stored a second time. |
| The second record of `MANIFEST`, with an empty log | Loses the last sequence number | Every key is hidden, and a later compaction panics |
| The end of the newest log | Takes it for a torn write | A prefix remains, which the comparison with the Raft log already found |

## Detecting a gap

| Option | Result |
|---|---|
| Record the synced length of the manifest elsewhere | Rejected by reasoning: it misses a deleted log, and depends on Pebble's file formats. |
| A chain of keys: each write sets link N and deletes link N-1 | Chosen. Any gap leaves an extra link. Two more memtable keys for each write; not measured. |

Wrong guess: that the chain suffices. With the sequence number lost, the chain is hidden too and looks like a new database. A test that flipped every byte of every file passed, because its log was not empty; the simulation found the panic in 6 of 12 seeds. Open now also compares the sequence numbers of the tables.

## Repair

| Option | Result |
|---|---|
| Fail the log replicas, or quarantine the node | Rejected by reasoning. A repair reads the whole table of a peer, which is when a second damaged block is found, and the partition would lose its quorum. A quarantine also rebuilds the node's storage. |
| Keep the log, reset the database, refill it | Chosen. The log keeps voting and truncating, so erasures pass. |

A database that still opens is reset only after its content has been read from peers. With a different damaged block on all three collectors, the reader changes its source at each block. At first the node with the lowest ID had to go first. That failed in at least 4 of 20 seeds: the damaged blocks of its two peers were adjacent, so no source covered the boundary. Now any node may try, and two that try at once refuse each other. 32 of 32 seeds pass.

With real processes, 1 of 200 retries got a 503, none a wrong answer, and the refill began 45 ms after the failed read.
