# Erasures of other riders kept an export from being ready

**Found by** the independent check of exports.

**Symptom.** With 10 million logs of 16 unique IDs each, and 20,000 erasures a day, 0 of 20 statuses in 45 s were `ready`. Erasures took about 20 s.

**Cause.** The Bloom filter of a part had 32 bits a row, however many distinctive values the row had. It reported nearly every tombstone, so each erasure read and matched the whole export.

**Fix.** A filter adds a layer when its last one has 5 digests a word, sized for the remaining rows at the rate so far. A part that is read for a hit by chance no longer rebuilds its filter. With the fix, 142 of 142 statuses were `ready`.

A file of sorted fingerprints would need no memory. It was rejected because all parts of up to 16 million rows are unfinished until the end, and because it would be a further copy to scrub and audit.

**Test.** `TestFilterStaysSelectiveForRowsWithManyValues`.

**Cost.** About 1.7 bytes for each distinctive value beyond 2.5 a row, up to a third of the Go memory limit for all exports of a node. Above that the filters stop growing, and erasures become slow again, but stay correct.
