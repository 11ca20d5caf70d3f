# A receipt listed no download where it could not know

**Found by** a review of [the earlier fix](receipt-omits-download-after-recovery.md).

**Symptom.** The controllers that recorded a download are lost, and so is the disk of its holder. A later receipt has empty lists of exports, like that of a rider who was never downloaded. A restored backup has the same gap for the downloads after it.

**Cause.** No surviving disk knows of the download, and the receipt had no way to say so.

**Fix.** `downloads_lost_at`. The first completion after a restore sets it. So does the first after lost ledger entries, if it rests on the attestation of a query node: every other holder has reported its downloads before it acknowledged. The leader decides and logs that, so a replay of older commands changes no receipt.

**Cost.** One optional field in the receipt, the ledger state and the completion command. It is set even if no export ever existed, since that is unknown too.

**Tests.** `TestReceiptStatesThatDownloadsAreUnknown`. On real processes, the receipt after the loss of two controllers and the holder had no sign of the download before the fix, and has the field with it.

## A controller that is also a query node

The independent check of the operator's tools restored the only controller, which also held the exports, from a snapshot. A later receipt omitted a download and had no `downloads_lost_at`. The fix above assumed that every holder that is not attested still knows its downloads.

After lost entries, the field is now also set if a query node is a controller or was quarantined. That includes the survivor of `--recover-controllers`, which may have lost nothing. The test has that case. The history that showed it was not run again.
