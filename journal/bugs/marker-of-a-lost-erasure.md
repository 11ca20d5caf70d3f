# A trace of eight riders kept its linked records after a controller recovery

**Found by** the simulation, in 1 of 24 runs, once the recorded clients kept erasing while the future survivor of the controllers was down.

**Symptom.** The controllers lost an erasure before its discovery. A batch with that rider and seven others was retried. The erasure was filed again and completed, and the linked records of the trace stayed.

**Cause.** The retry left a pending marker with the lost sequence. Discovery asks the ledger for the digests of that sequence, to tell whether the marker is one of the eight values or a ninth. The ledger had adopted the tombstone under a new sequence and returned none, so the trace looked shared.

**Fix.** The adoption also stores the tombstones under their first sequences, and that lookup falls back to them.

**Tests.** The scenarios `retry-during-a-lost-erasure`, which failed in 4 of 4 seeds, and `stale-survivor-beside-clients`.

**Cost.** A second copy of each adopted tombstone in the ledger. Adoptions by earlier releases have none.
