# A segment that was deleted without a descriptor was never repaired

A lead of the independent check of the core. A node keeps descriptors for a part of its segments. If one of the others was deleted, each read failed with "no such file", which is not a checksum error. The segment was never marked corrupt, so nothing copied it, and the replica still counted as intact.

A file that cannot be found again is now corrupt, and a salvage treats it as absent. No cost. Test: `TestSegmentDeletedWithoutADescriptorIsCorrupt`.
