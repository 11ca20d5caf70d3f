# A recovery of the controllers removed other people's records

**Found by** the simulation, in about 1 of 20 runs of seed 953337. It has not been shown on real processes.

**How it showed.** A session was erased. A rider's record in its trace stayed, because an alias had made the ID a `user.id`. The survivor of the controllers had missed that alias, and the record was gone after the recovery.

**Cause.** A recovery repeats the rules of its survivor as a new version, and adopts the lost ones in later entries. A node whose backfill ran in between applied its old link tombstones without the alias.

**Fix.** While rules from before a recovery are missing, they still keep a record from the tombstones of that time. Holding back every node until the adoption would remove the cause, but changes how all of them join. That was not built.

**Cost.** One more scan of each record that a tombstone from before a recovery links.

**What is left**, from reading. A second recovery within 18 minutes of a rule change is not recognized, and a lost `exempt_keys` entry may be missing in the same interval.

**Test.** `TestRulesOfLostControllersKeepRowsUntilTheirAdoption`. The seed passed 96 runs with the fix.
