# A first download blocked unrelated erasures

**Found by** the independent check of exports.

**Symptom.** During the first download of 5 million logs with 6 unique IDs each, erasures took 48 to 77 s.

**Cause.** The holder kept the lock of a part while the ledger took each of its subjects. A sweep needs every lock, so it trailed the download.

**Fix.** The holder lists the subjects under the lock and commits them without it. It then checks the part again. If an erasure has withdrawn it, the answer is 410. If the rules have changed, it commits the subjects again. Only then does it send a byte. The slowest erasure of that case took 8.6 s, on a busy machine.

**Test.** `TestRecordingOfADownloadDelaysNoErasure` holds the commit and requires a completion.

**Cost.** A receipt can list a download that was answered 410 for that very erasure. The download itself is as slow as before.
