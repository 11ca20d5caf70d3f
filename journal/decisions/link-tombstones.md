# Storing and applying link tombstones

## Problem

Every node needs 11 to 45 million link tombstones, exactly and locally, and they must leave after 13 hours. The journal and the runs of ordinary tombstones only grow.

## Options

| Option | Result |
|---|---|
| Sorted runs under one Bloom filter | Rejected on paper. Runs must stay small to expire, so a hit reads about 170 of them, unless each has a second filter. |
| Pebble | Rejected on paper. Expiry needs deletions and compactions, and a filter must still be rebuilt at each start. |
| Append-only files, and a hash table from a fingerprint to the entry | Built. Nothing is sorted or merged, and expiry deletes files. It takes about twice the memory of a Bloom filter. |

A full table gets a small successor at once, and one table replaces them in the background.

`BenchmarkLinkTombstones`, one run on a shared 32-core EPYC under other load:

| Link tombstones | Heap | Open | `CheckRows`, each row another trace | Uncached hit |
|--:|--:|--:|--:|--:|
| 11 million | 68 MB | 0.7 s | 118 ns | 19 µs |
| 45 million | 279 MB | 2.8 s | 125 ns | 21 µs |

## Cost at ingest

`BenchmarkLinkCost`, with 11 million link tombstones and 0.24 link rows a record: namings, the check, deriving link rows and adding them to the builder cost 85 to 97 ns a record, beside 370 to 440 ns for the same stages without them. That misses the goal of 60 ns, and leaves out the encoding of link rows. The profile is flat: two fifths are the check, and a quarter is the derivation.

Comparing 8 slots without a branch, with a second prefetch, gave 82 to 94 ns against 85 to 91 ns in three runs each, and was removed.

## What went wrong

- The design let any tombstone of a trace and key settle an erased owner. Then the tombstone of one rider hides a second erased rider from discovery, while no scrub looks for that rider's fingerprint, so the digest stays on disk. A subject is now settled only by its own tombstone.
- Namings were first read from the scanner's buffer. A row that only inherits the findings of its resource does not fill that buffer, and the simulation panicked.
- Exports first took rows as they were stored. Rows that were not regrouped had no owner, so one rider's erasure also withdrew parts without a record that names the rider. An export now reads the link rows of those traces.
- The Bloom filter of a part cannot serve link tombstones: by estimate, 1,150 probes for one erasure would hit nearly every part. Parts keep exact trace hashes.
