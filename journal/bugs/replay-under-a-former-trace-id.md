# The upgrade let a linked record of an erased rider return

**How it showed.** An independent tester (a model) found it on real processes. A sender put the 16 hex digits of a 64-bit ID into the protobuf field. Release 0.4.0 erased such a trace, and a replay of its other records was stored after the finalization, within `link_horizon`.

**Cause.** Ingest now decodes those digits first, and the link tombstone has the digest of the text.

**Fix.** In an upgraded cluster, ingest also checks such a record under the ID that it came with. A placeholder is not checked, since its logs are unrelated.

**Test.** `TestLinkTombstoneOfAnIDInHexDropsAReplayAfterTheUpgrade`.

**Cost.** One more pass over the trace IDs of a batch in an upgraded cluster, and one more lookup for such a record. Not measured.
