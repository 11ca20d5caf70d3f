# The receipt of an added erasure omitted a download of its rider

**Found by** a lead of the independent check of the operator's tools, which saw it twice.

**Symptom.** A cluster is restored from an older backup, stores a replay, and serves it in an export. After the newest backup is added, the rider's receipt lacks that download.

**Cause.** An erasure that the backup had completed listed only the downloads before its original sequence.

**Fix.** It lists every download of its subjects until its moved tombstones are completed. Downloads that merely have older rules keep the old bound, so unaffected receipts keep their bytes.

**Test.** `TestAddedCompletedErasureListsADownloadWhileItWasMissing`. The case was not repeated on real processes.

**Cost.** Such a receipt differs from the one that was handed out, which still verifies.

**Untried lead.** If only an alias of the backup finds the rider and the export has ended, the download may still be omitted.
