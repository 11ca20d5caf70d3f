# `inspect` skipped a damaged block of an unfinished export part

**Found by** the work on [damaged export files](export-damage.md), which left it open.

**Symptom.** The audit reported no match and no error for a file of which it could not read a block.

**Cause.** It took every undecodable byte for the torn tail of a crash.

**Fix.** A crash leaves a file that ends within a block, or a sector of zeros. Any other undecodable range is now an error, unless the part has a downloadable file, whose audit then decides.

**Test.** `TestAuditTellsADamagedUnfinishedPartFromATornOne` flips a bit at each offset, and cuts the file at each. The first attempt took a flip in the size of the last block for a cut; the checksum now tells them apart.

**Cost.** None.
