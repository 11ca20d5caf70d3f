# A recovery stores the attempts of a deposed leader beside their retries

**Found by** reading, for [the diversion of batches](../decisions/diversion.md), and then by an independent tester (a model) on real processes. It needs no diversion.

**Symptom.** After the loss of two log disks and `recover`, a count had 493 records instead of 480, although storage had every retry with its idempotency record.

**Cause.** The seed was a deposed leader with about 240 uncommitted attempts. Its successor had stored the retries of some, and storage had taken fewer offsets from it than the seed had used. The recovery commits the whole log of the seed. Storage replaces it as far as storage reaches, and takes the later attempts from the seed, whatever their IDs.

**Fix.** A storage replica reports the term at its end. If that is later than the last term of the seed, the entries of the seed beyond storage were never committed. The recovery then has `is_truncated`, and the seed discards them. It has saved them as overwritten entries already, and resends each like a retry. This needs cluster version 3.

**Limit.** If storage has nothing of the successor, nothing shows that the seed was deposed. The retries are then lost with the successor, so the attempts are stored once.

**Tests.** `TestRegressions/stored-batches-beside-a-long-deposed-suffix` and `/diverted-batches-beside-a-long-deposed-suffix` failed in each of two runs before the fix. The script of the tester, which duplicated about 20 of 30 batches, then duplicated none in one run.
