# Receipts did not state the links that a restore or a recovery had lost

**Found by** the independent checks of the operator's tools and of earlier fixes.

| Symptom | Cause |
|---|---|
| After a restore, a gateway replayed the child of an erased rider's root, and it stayed | The link rows went with the disks, and the backup preceded the link tombstone |
| `ledger status` had reported that erasure as saved | It counted only requests and the tombstones of subjects |
| After `--recover-controllers`, an erasure left a record that a later alias linked | Another erasure had removed the naming record, and only the lost controllers had its retained link |

No receipt had `links_lost_at`.

**Fix.** The first completion after a restore sets that time, and so does the first after lost sequences if the rules have changed. The leader decides, so commands of 7554404 replay to the same receipts. A backup counts as incomplete while a later link batch belongs to one of its erasures.

**What remains.** The receipts are true, but the links are lost. After the loss of a cluster no copy exists. For retained links, two designs were considered and not built:

| Design | Obstacle |
|---|---|
| Stores keep their files and offer them again | Each file must then lose every erased subject before its completion, which needs an index and a scrub of its own |
| They become entries of the ledger, which every node has | Entries expire in order and only as a whole, so the trace of an erased rider would stay beside their digest for a month |

`TestRetainedLinkSurvivesARollbackOfAllControllers` is the expected failure.

**Cost.** Every receipt after a restore has `links_lost_at`, also if a backup was only added. So has every one after a second recovery of the controllers, because the first changes the rules.

**Tests.** `TestReceiptStatesALinkLossOfControllersAfterARuleChange`, `TestFirstCompletionAfterARestoreHasLostLinks`, `TestCopyBeforeDiscoveryLacksItsErasure`.
