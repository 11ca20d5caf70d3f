# Storing each ingest ID once

## Problem

An idempotency record took 90 bytes a copy, against a target of 40. Each was two Pebble keys: the ID with its log offset, and the offset and the ID again with the record, which began with the ID a third time. The random keys also cost a phone's request 12% of its CPU time: 7% for a lookup that nearly always misses, and 5% for memtable inserts and compactions on three replicas.

The floor is the two digests, 32 bytes. We did not shorten them, so that records of the first release compare exactly as before.

## Options

Besides `Find`, a table must stream a range of log offsets in order, and resume that stream at another replica after a damaged block. Snapshots, slot moves, repair and the check for divergence all rely on it. Only the last option was built; the figures of the others are arithmetic.

| Option | Bytes | Why not |
|---|--:|---|
| One Pebble key by ID | about 42 | A follower that missed ten seconds would scan 32 days, and expiry deletes key by key. |
| Tables sorted by ID, one for each few days, dropped whole | about 37 | A lookup reads every table. A damaged page loses records from the whole range of offsets, so the repair protocol would have to change. |
| **Records in log order, 128 to a Pebble value, with a derived hash index** | 39 | Kept |

In log order the position and the arrival are differences that fit in the header byte. The protocols did not change at all, and Pebble still supplies atomic writes, checksums and the write chain. Expiry is one range deletion of whole chunks.

The index needs no such care, because it can be built again from the local chunks. An entry is 36 bits of the ID and the number of a chunk. In a page of 1,024 sorted entries, a larger run needs fewer bits for the hash and as many more for the chunk, so an entry takes about 39 bits at any size. There is no Bloom filter: for the 660 million records of a node on day 30 it would be 825 MB of memory, and a page from the page cache costs about 3 µs.

An import entry holds 10,000 records at one offset. In the first design they joined the chunk of their group, which could have reached 22 MB and been rewritten with each write. They now have chunks of their own, divided by ID. We estimate 41 bytes for a record that has moved.

## Results

`BenchmarkFind`, one run each on a shared machine with a load average of 40 to 98. The size is that of all files of the directory, with Pebble's logs; every record has an ingest ID.

| Records | Bytes a record | Write | New ID | Known ID |
|--:|--:|--:|--:|--:|
| 20 million | 39.8 | 1.1 µs | 12 µs | 67 µs |
| 100 million | 39.3 | 1.1 µs | 17 µs | 170 µs |
| 100 million, two keys, on an idle machine | 90 | | 62 µs | 119 µs |

By itself the change gave phones +15%, +24% and +17% requests a CPU-second; [the entry on phones](phone-requests.md) has the method. That includes a second gain: only the leader now keeps a map of the unwritten records.

## What it costs

- The oldest run drops expired entries only when it is merged or a quarter of it has expired, which can add 1.5 bytes a record.
- A damaged run is found only by a lookup or a merge. A leader then answers 503 until it has read its chunks again. We estimate two minutes for the 220 million records of a partition on day 30.
- A damaged chunk among the newest 32,768 records keeps the index from loading, so that replica answers no batch until it is refilled. With two keys, only the IDs of that block failed.
- The migration runs before a replica starts, which lengthens the first start by the time to read and rewrite its records.

## Checks

A model test interleaves writes, replays, interrupted copies, imports, recoveries, expiry, crashes and damaged or deleted runs. On processes, e9dc277 stored 150,000 batches, a quarter without an ID and one in eleven with a partial success. All were replayed with the same status, body and position, and one in twenty got its 409: after the upgrade, with the largest run damaged on every node, during and after a move to three partitions, and with one table deleted and another node killed.

The simulation's `damaged-idempotency-tables` kept passing, but a counter showed that it no longer met its damage: loading the index had put the whole small table into the block cache. `damaged-idempotency-tables-at-start` restarts the nodes after the damage, and all three meet it.
