# One large shared trace slowed every erasure

## How it showed

The independent check of links found it. A job named 80,000 riders in one trace, and 10,000 were erased. The next erasure of that trace cost 13 to 15 CPU-seconds, and an unrelated one waited 20 s.

## Cause

A shared trace has a link tombstone for each erased rider, and three steps were quadratic:

- Each link row was checked against every tombstone of its trace.
- Each tombstone had a slot of the same hash, and each lookup collected and sorted them all before it consulted the cache.
- Discovery updated the rounds of every erased owner for every row.

## Fix

Above 32 tombstones, the cached trace has an index. A row gets the tombstones that are not shared, those of its own owners, and the newest shared one of each key. The cache is consulted after the first candidate and reads only new entries, and the tombstones of a trace in one entry share a slot. Above 32 erased owners, discovery gives each the rounds of the whole trace, which are only a hint.

The two erasures now use 0.5 CPU-seconds, and the unrelated one takes 0.4 s, in one run. The index costs about 100 bytes for each tombstone of a cached trace, by estimate. No format changes.

## Tests

`TestRowOfASharedTraceMeetsOnlyTheTombstonesThatItNeeds` compares the index with all tombstones, under older views and expiry. `TestEvidenceOfASharedTraceTakesLinearTime` covers discovery.
