# A sender buffer could be opened twice under two spellings of its path

**Found by** the independent check of clients.

**Symptom.** One process opened a directory by a relative and an absolute path. Both buffers used the same file names, and 5 of 10 confirmed batches were overwritten.

**Cause.** Pebble's lock is a POSIX record lock, which excludes only other processes, plus a table of path strings.

**Fix.** The client also keeps the identity of each open directory, by `os.SameFile`, which covers symbolic links and bind mounts. `flock` would have done both, but would not exclude a process of an earlier release.

**Sibling.** A buffer with a relative path followed the working directory. Its path is now made absolute.

**Test.** `TestBufferIsLockedUnderEverySpellingOfItsPath`.

**Cost.** None.
