# A restored backup of 7554404 skipped the upgrade of the matcher

**Found by** the independent check of the operator's tools.

**Symptom.** A receipt omitted a download with a record that only the new matcher finds.

**Cause.** The restored cluster took the matcher version of its binary, so no rule change marked the old downloads as unchecked.

**Fix.** The header states the matcher of the ledger, and an export waits for a pending upgrade. The command that forms the cluster appends the upgrade for an older one. Forming it under the older version was rejected: the leader caches before the formation that it needs no upgrade, and nodes could serve first.

Reading showed two siblings:

- An upgrade could commit during the restore into older disks, whose last command then replaced the rules. It now waits for the restore.
- Rule versions of two histories are not comparable. A download of an added backup under version 2 counted as matched under the cluster's own change 1. Such key versions now rise above those of the backup.

**Test.** `TestRestoreOfAVersion2BackupUpgradesTheMatcherOnce`, `TestUpgradeWaitsForARestore`, `TestAddedDownloadIsUncheckedAfterARuleChangeThatItsHistoryLacks`.

**Cost.** An optional header field. After a raised key version, receipts also list the cluster's own earlier downloads as unchecked, and `linked_since` moves.
