# A file within the limits could not be filed

**Found by** the independent check of filing.

**Symptom.** 2,000 rows of 60 sessions failed for ever with "the batch has 2000 requests with 120000 subjects".

**Cause.** The file was split into batches by rows only.

**Fix.** `splitRows` also counts subjects.

**Test.** `TestSplitRowsRespectsBothLimits`.

**Cost.** None.
