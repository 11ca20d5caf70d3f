# An erased rider who kept sending stalled other erasures

## How it showed

The independent check under stress found it. An erased account sent 10,000 traces a second, with storage at 20% of a core. Another person's erasure was still open after 120 s.

## Cause

Each dropped trace becomes a link tombstone, and each check of its link row decoded a whole entry of 1,024 tombstones. That was 87% of the CPU of storage.

## Fix

A lookup searches the entry for the bytes of its trace, skips the tombstones before them, and decodes only its own. Such a sender now also [waits for its link tombstones](../decisions/late-links.md), which bounds its rate by its concurrency. I did not measure the two changes apart. With both, the other erasure took 8 s, and 4 to 7 s throughout a run of 200 s.

**Cost.** None beyond that wait. No format changes.

## Tests

`TestLookupDecodesOnlyTheTombstonesOfItsTrace`, and `FuzzReadTraceLinks`, which compares the search with a full decoding.
