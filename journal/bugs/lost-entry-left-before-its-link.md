# A node dropped a lost provisional entry before it had its link tombstone

Found by reading, while the wait of a read was reworked. No run had shown it.

Restored controllers can lack provisional entries. They start a new epoch with a read barrier, whose discovery finds the markers in the partition logs and appends their link tombstones. A node applied the new epoch only after that discovery, but waited for its tombstones only through the barrier itself. So the entry left its set up to one heartbeat before the link tombstone arrived.

A new read is not affected, because it masks to the head. A read that was already waiting for the entry took the new epoch as the end of its wait, and could return records of the trace. That needs a rollback of all controllers, and its discovery, within the timeouts of one read.

A change of the epoch now waits for the tombstones through the head at which the barrier was seen to be discovered, and a node passes that sequence on to its peers. `TestLostEntryStaysOnANodeUntilItHasTheLinkTombstoneOfTheBarrier` failed in 4 of 4 runs before.

The scenario `provisional-entries-rolled-back` missed it: its reads end before the rollback or start after it.
