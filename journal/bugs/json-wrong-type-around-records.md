# One JSON value of the wrong type refused a whole batch

**Found by** the independent check of clients.

**Symptom.** Beside 100 intact records, `"logRecords": {}` or `"gauge": []` gave a permanent 400. Lua and PHP write empty collections like that.

**Cause.** Inside a record a wrong type became a defect of that record. In the messages around the records it ended the conversion.

**Fix.** There, an empty collection of either kind holds nothing, and any other wrong type counts as one rejected record. A request without an intact record is still a 400.

**Test.** `TestWrongJSONTypeAroundRecordsKeepsTheOthers`; `FuzzConvertJSON` ran for 25 s.

**Cost.** None.

**Missed at first.** The independent check of this change found that `"scope": []` and `"attributes": {}` still rejected their records. An empty collection of the other kind is now empty in every field (`TestEmptyJSONCollectionOfTheOtherKindIsEmpty`).
