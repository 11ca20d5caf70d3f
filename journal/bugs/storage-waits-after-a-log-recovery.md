# After a log recovery, one down storage replica stopped the other

**Found by** [the simulation](../decisions/simulation.md). The manual stated it as a limit.

**Symptom.** A storage node stops just after `recover`. The other one takes no segment, and reads fail until the first returns.

**Cause.** A replica must copy what only its peer has before it passes the recovery, and could learn that only from the peer. But `recover` had the offsets of both.

**Fix.** If every storage replica has reported, the map records the highest offset. A replica that has reached it asks no peer. One that is behind still waits, since the peer has the last copy.

**Test.** The scenario `stopped-storage-after-log-recovery`.

**Cost.** `storage_through` in the map.
