# Two commands reported success without their work

**Found by** the independent check of the operator's tools.

**Symptom.** `ledger export` replaced a symbolic link and left its target stale. `inspect` exited with 0 on an empty mount point.

**Cause.** The atomic rename did not resolve the link, and zero files had zero matches.

**Fix.** The export replaces the target. A dangling link is an error, because its volume may not be mounted. `inspect` exits with 2 if it finds neither a file nor a data directory. It still audits other directories, such as a download.

**Test.** `TestLedgerExportWritesTheTargetOfASymbolicLink`, `TestInspectFailsWithoutAFileToAudit`.

**Cost.** The first export through a link needs an existing target, which may be empty.
