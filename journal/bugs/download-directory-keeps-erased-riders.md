# The download directory kept erased riders

**Found by** the independent check of exports.

**Symptom.** A second `tombline export --output DIR` exited 0 and left the first export beside its own, with a rider who was erased in between. And once an export had ended, `export download` kept the file of a withdrawn part. `export status` named that file `PART.jsonl`, but the command had stored it as `EXPORT-PART.jsonl`.

**Cause.** The client looked only at files with the ID of the current export, and only when that was ready.

**Fix.** With every status, it deletes the files in `withdrawn_downloads`. It refuses a directory that has a part of another export, and the command does so before it creates one. Deleting those parts was rejected: they may be the only copy of expired records. The status names both file names.

**Tests.** `TestDownloadRefusesTheDirectoryOfAnotherExport` and `TestDownloadOfAnEndedExportDeletesWithdrawnFiles` fail without the fix.

**Cost.** Each export needs a directory of its own.
