# An ended export reported revision 1

**Found by** an earlier review of the manual against the product.

**Symptom.** An expired or failed export had `revision: 1` and `withdrawn_revision_count: 0`, whatever erasures had withdrawn.

**Cause.** Only the holder knew the count, and an ended export is described from the catalog.

**Fix.** The holder reports each new count to the catalog in the background, and the last one with the destruction of the files.

**Test.** `TestEndedExportKeepsItsRevision`.

**Cost.** A control command for each withdrawn revision, and a field in the catalog entry.
