# A receipt omitted a download that a resent batch links

**Found by** the simulation's history checker: `receipt` in 2 of 51 runs of `rollback-behind-a-replaced-storage-copy`. The check was first given an exemption for this, with no attempt at a fix. That exemption is gone.

**Symptom.** A batch of a lost history named two riders in a trace, and an export with another record of that trace was downloaded. The batch was resent after both erasures had been filed. That record was erased, but only the first receipt listed the export. One attempt on real processes listed it in both receipts, before the fix and after.

**Cause.** The resent records are dropped and leave pending markers. A trace keeps one marker for each key, that of the earliest erasure, and none if it has a link tombstone already. The download is reported for the erasure of that tombstone alone.

**Fix.** The leader answers a resend with each pair of a trace and an erasure in it, and the resender reports them to the ledger before its replica acknowledges. The receipts list the downloads of those traces as unchecked, since a trace may be shared. A download that is recorded only after that report, and has an erased trace, is listed for every erasure that was open at the report.

A log replica with overwritten entries used to acknowledge erasures while it was still resending them. It now holds its watermark. This was found by reading, and no test forces it.

Rejected: a link tombstone for each erasure. It would decide again whether a trace is shared, from link rows that may have expired.

**Cost.** One field in the answer to an append. A resend that drops a record waits for the controllers, and adds up to two commands if that erasure is open. An erasure waits while a leader refuses an overwritten batch.

**Tests.** `TestResentBatchReachesTheReceiptOfEachErasure`, and the scenarios `receipts-after-a-resent-log` and `-spill`, which failed in 6 of 6 seeds on this or [the count](resent-link-lowers-removed-count.md).
