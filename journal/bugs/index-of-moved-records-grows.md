# The index for late links during the upgrade scan had no bound on its memory

**Found by** reading, after an independent tester (a model) saw the memory of a node grow during that scan.

**How it showed.** [The index](../decisions/late-links-during-the-upgrade-scan.md) has 8 bytes for each trace and page with a moved record that names somebody, for about a day of data. In a test, 25 million keys took 184 MiB of heap. By computation, a day of 600,000 such logs a second in two copies is 830 GB for the cluster, or 8 GB on each of 100 nodes.

**Cause.** It was outside every budget.

| Option | Verdict |
|---|---|
| A Bloom filter for each page, or shorter hashes | Not built. A search of 1,000 traces would read most pages at any size that saves much. |
| No index above a limit | Not built. Each search would read that day again. |
| **Sorted runs in a file above a limit** | Chosen. |

**Fix.** A node keeps 64 MiB of keys in memory. Further runs go to one unlinked file for each store, and take 16 bytes of memory for each block of 512 keys. The same 25 million keys take 57 MiB, and the 8 GB would take about 100 MiB. An index that is being built holds at most 8 MiB more. A block with a wrong checksum fails that read, and the next one builds the index again. If the disk refuses a run, it stays in memory.

**Tests.** `TestMemoryOfMovedKeysIsBounded`, `TestMovedKeysInAFileFindTheSamePages`. The tests of late links during the scan also passed once with a limit of 0.

**Cost.** Above the limit, a search reads up to 4 KiB for each trace and run, which was not measured on a disk. The file shrinks only when the scan has replaced all of its segments. The link tombstones, which do not expire during the scan, still grow with the late links.
