# A collision of fingerprints hid another person's row

**Found by** reading: it was a documented trade of [the speed work on bursts](reads-during-a-burst.md#the-shortcut-for-owners).

**Symptom.** A record names rider B in a trace of rider A, and their 40-bit fingerprints are equal. From the erasure of A until the sweep, reads lacked the record.

**Cause.** A read took the fingerprint of an erased owner among the subjects of a row for that owner, without the matcher.

**Fix.** The shortcut is gone. Reads confirm such a row as the sweep does.

Keeping it unless two owners of the row share the fingerprint was rejected by reading: B need not be an owner, after a release or under a marker of too many values.

**Cost.** The first read of a file after an erasure runs the matcher on each row that names an erased owner, about 2 µs a row. Later reads use its result. For 400,000 spans of which 40,000 are erased and 10,000 name their owner, the first count took 32, 41 and 46 ms of CPU time instead of 19, 18 and 19, alternately on a busy host. The burst of 20,000 erasures was not measured again.

**Test.** `TestReadKeepsARowWhoseSubjectHasTheFingerprintOfItsErasedOwner`.
