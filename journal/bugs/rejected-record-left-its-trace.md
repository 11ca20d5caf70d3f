# A rejected record left its trace unlinked

**How it showed.** An independent tester (a model) found it on real processes. A root span named the rider and had the parent ID `0`, so it was rejected alone. Its three children, with the pickup address, stayed after the erasure, or were stored after it.

**Cause.** The parser discarded the record before the matcher saw it. Dropped and erased records leave a link row, and this third kind of removed record did not.

**Fix.** `otlp.ParseWithRejected` gives a rejected span or log record a row with whatever can be read: also with too many attributes, under a rejected resource, and with a JSON value of the wrong type, which is often the ID itself (`"intValue": "rider-7"`). The leader matches that row and removes it as that of a dropped service. Storing the span without its parent ID would have covered one defect of about ten. A refused request still does nothing.

**Test.** `TestRejectedRecordLinksItsTrace` has eleven defects, on the leader and forwarded, before and after an erasure, and before the upgrade. `FuzzRejectedRecord` checks that no such row is stored.

**Cost.** None without a rejection. The message to the leader has the further rows from cluster version 3 on. Their subjects count against the probe limit. A record that an earlier release rejected has left nothing to backfill.
