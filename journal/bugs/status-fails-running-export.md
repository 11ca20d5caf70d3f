# A status request failed a running export

**Found by** the independent check of histories. The check of the operator's tools found the sibling.

**Symptom.** The holder was paused for 6 s while a client polled through another node. The export became `failed` for good, although the holder never stopped. Conversely, the parts of a drained holder answered 503 until somebody read the status.

**Cause.** A status request took three missed heartbeats for the end of the holder. A download judged the holder's error by rules of its own.

**Fix.** Only evidence ends an export: the holder reports a failure, no longer has the export, or is decommissioned. A silent holder is a 503, as it always was for a ready export. Status and download share that decision.

**Tests.** `TestRunningExportOutlastsASilentHolder` and `TestPartOfADecommissionedHolderIsGone`. `TestHolderRestart` required the old behavior. It now requires a 503 while the holder is down, and `failed` after its restart.

**Cost.** The export of a holder that has crashed is `failed` only when that node starts or is decommissioned. `tombline export` gives up after 2 minutes of 503.
