# A reference kept the identifier of another row

**Found by** the independent check of filing.

**Symptom.** Two rows of one person shared `DSAR-48213007`. The row of the device stored it in clear text.

**Cause.** A request redacts only its own values.

**Fix.** The reader also redacts the values of the rows with the same reference, and all values of at least 8 bytes with a digit or `@`. Redacting every value everywhere was rejected: among 20,000 six-digit IDs, 2% of six-digit case numbers would be destroyed by chance. The idempotency key still derives from the typed row, so a file that was filed earlier now has another payload. A conflict under a derived key therefore returns the earlier erasure.

**Test.** `TestReferencesHoldNoValueOfAnotherRow`.

**Cost.** A set of the file's values for each request. References that are already in the ledger stay.
