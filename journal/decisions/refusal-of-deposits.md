# Refusing deposits does not protect the disk reserve

**Problem.** With storage down and the spills at a reserve of 256 MiB, the erasure of 1.8 million traces filled the disks of three controllers in 30 s, and storage could not rejoin. Most of that space held deposited links.

**Design, built in 450d3be6 and reverted.** While a controller was below its reserve, the leader refused deposits above a backlog of 6 MiB. A sender continued where it had stopped, and skipped links that were committed meanwhile.

| Outage after the filing | Result, one run each |
|---|---|
| 40 s | 20 MiB were left. Storage rejoined, and the count was exact. Two disks were full for a moment. |
| Longer | One disk was full after about 65 s. Another had 70 MiB in files of derived links, 65 in the control database and 50 in link tombstones. |

**Why it lost.** It moves the growth to the files of the spill, on the same disk, and leaves each refused link with one copy. The removals that derive the links have to wait instead.
