# A retry did not restore a lost record of a trace that mentions an erased rider

**Found by** the simulation, as soon as it drew mentions: 3 of 24 seeds of `lost-commit-and-runs` and `lost-commit-with-failed-source`.

**Symptom.** `recover` had declared a batch partly lost. Its retry got a 200, and a record of a rider who was not erased stayed absent.

**Cause.** A retry restores no record that an erasure may have removed. Each vetoed link tombstone counted as such an erasure, because a round before the identity may have stored the mention as an owner.

**Fix.** Discovery sees whether a link row of a round has the mention without its veto. If none has, the tombstone says so in a flag that earlier releases ignore, and hinders no restoration. The first version left the flag out for derived links, and 2 of 20 seeds still failed. It holds there too: a trace whose link rows are lost or have expired is not restored anyway.

**Test.** `TestRowIsRestorableUnlessARoundHasStoredTheVetoedMentionOfItsTrace`.

**Cost.** None measurable: one comparison for each link row of a search.
