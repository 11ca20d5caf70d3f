# A restore replaced the committed settings with those of the files

**Found by** an independent tester (a model), on real processes.

**How it showed.** `retention` had been raised by a command. After a restore it was that of the files again, and new records expired early, without an audit event.

**Cause.** The settings are in the header of the registry, which no section of a backup copied.

**Fix.** A backup has them as `e/settings`. Every release copies unknown keys under `e/`, so the format and the restore commands are unchanged. The first leader of a restored cluster commits them. An added backup raises lower settings unless the audit log has a later change. For a backup of an earlier release, the node that sends it adds that key from the last audited changes; they miss the values of the installation.

**Test.** `TestRestoreKeepsTheCommittedSettings` failed with 720h instead of 2160h.

**Cost.** None. While an adoption is open, an added backup raises nothing and logs an error; the maps of the nodes then supply the settings.
