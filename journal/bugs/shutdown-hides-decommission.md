# A shutdown hid a decommission

**Found by** seed 715 of the simulation, once in 2,000 seeds.

**Symptom.** The simulation waited in vain for a drained node to exit. The node got a shutdown 97 ms after its wipe, returned no error, and joined as a new node at its next start.

**Cause.** Once its context had ended, `node.Run` returned only the error of closing, also if the identity was already removed.

**Fix.** It returns `ErrDecommissioned` then, so the log says that the directory is wiped.

**Test.** `TestShutdownHidesEveryErrorButADecommission`. Eight repeats of the seed passed before the fix, so the cause is from the log and the code.

**Cost.** None.
