# `inspect` exits with 0 for a damaged file that holds the subject

**Found by** an independent tester (a model), on copies of real data directories.

**Symptom.** With a torn tail or a flipped bit in a log entry, 18 of 20 audits found nothing, although the rider's ID was in the file in clear text. Without the secret, all 20 flips in a page of a segment passed.

**Cause.** The audit skipped each frame that did not decode, and counted none of them.

**Fix.** The report has `damaged_files`, and without a match the exit code is then 2. A log is damaged if any byte outside its intact frames is not zero, and those bytes are searched for clear text. A segment is damaged if a frame or a table fails its checksum, which also shows a frame that has lost its magic. The blocks of export sources and, with the secret, of locator runs count too. A running node has unfinished writes, so the command reads such a file again for up to 2 s.

**Cost.** Each file is read twice, and a segment three times. A node that was killed or paused within a write now gives 2 until it runs again; the test harness accepts that code only together with a listed file.

**Tests.** `TestNoDamageHidesARecord`, `TestTornLogIsSearchedForClearText`.
