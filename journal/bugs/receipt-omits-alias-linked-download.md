# A receipt omitted a download that a later alias links

**Found by** the independent check of the core.

**Symptom.** A log record is linked to a rider by a span from before the alias. Its export was downloaded after the alias and deleted. A day later, the rider's receipt listed it neither as downloaded nor as unchecked.

**Cause.** The row had no owner, and the final lookup of its trace reads only link rows. The download counted as checked, because its rows had been matched under the new rules.

**Fix.** The row [now has its owner](export-keeps-alias-linked-rows.md), so the download records it. The sibling is an export that is created before the alias and downloaded after it. That download is now recorded under the rules of its owners, which makes it unchecked. Reading records in the final lookup was considered, but retention can have removed them by then.

**Cost.** Each later receipt for the changed key lists such an earlier export as unchecked, as it does for a download before the change.

**Test.** `TestReceiptListsDownloadsThatALaterAliasLinks`.
