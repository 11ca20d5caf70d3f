# A later rule kept an exported row from an earlier erasure

**Found by** the independent check of the core.

**Symptom.** While the holder of an export was down, a rider was erased and `driver.id` became another party's key. Storage removed a linked record with a `driver.id`, and the export served it after the completion.

**Cause.** A stored record goes with an erasure by the rules of that erasure's time. The export checked its rows as later arrivals, which the current rules protect.

**Fix.** It checks them as records that were stored at the sequence of its scan. An export of 7554404 lacks that sequence and is checked as before. The first version took 0 for it, and so removed the row of another rider at the upgrade.

**Cost.** A protected row of an erased trace is scanned under both versions of the rules.

**Test.** `TestLaterRuleKeepsNoExportedRowFromAnEarlierErasure`.
