# A disk that filled early had no retention reserve

**Found by** reading [the first fix](expiry-on-a-full-disk.md).

**Symptom.** If another program filled the disk within 10 minutes of a replica's oldest segment, its records outlived `retention` by up to 13 hours. While rounds keep up, no segment is that old, so this was the usual case.

**Cause.** To cost nothing in normal operation, the reserve covered only segments of that age.

**Fix.** It covers every segment with records, directly after its commit. A reserve of 16 times the required size is replaced, so that a backlog leaves no large file.

**Test.** `TestRecordsExpireOnAFullDiskAndKeepTheirLinks` also fills the disk after 1 ms.

**Cost.** Each storage replica with records has a file of 64 KiB, plus at most the size of its largest segment. It is never synchronized, and a spill has none. As before, it does not grow into the last free space.
