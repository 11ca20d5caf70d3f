# An ended export listed only some of the files to delete

**Found by** the independent check of the console.

**Symptom.** A rider was erased after an export had been deleted. "Delete every copy" listed one of the two downloaded files that held the rider.

**Cause.** Only a live export withdraws parts. The receipt still names the export, but the ledger knows its subjects by export and caller, not by file.

**Fix.** An ended export lists its other downloaded files as `unchecked_downloads`, and the console and the command say to delete them if a receipt names the export. Subjects by file would make the list exact, but cannot be recovered for earlier downloads.

**Test.** `TestConsoleShowsCurrentAnswers`.

**Cost.** A new field of the status. It can list files without the rider.
