# The memory limit of a merge ignored that of the node

**Found** while reproducing [a lead](metric-scope-in-every-page.md) of the independent check of changes.

**Symptom.** The compaction of 1.3 GB of rows with 3,900 tokens each took a node past 1 GiB in both of two runs.

**Cause.** A merge holds its index entries until its end. Those of a shard were limited to an estimate of 768 MiB, above the Go memory limit of 614 MiB of such a node, and a node with 8 cores runs two merges. Those of a storage replica were limited only by the size of the inputs.

**Fix.** The merges of a node share a third of its Go memory limit. With only that change, the same case peaked at 890 MiB. The other fix removes the rest.

**Wrong guess.** That logs full of IDs would kill a node too. With up to 2.7 GB of them on a node, three runs without the fix peaked at 522 to 655 MiB during the compaction. With the fix, the largest peaked at 578 MiB.

**Tests.** `TestMergeInputsFitTheMemoryLimit`, `TestMergesOfManyTokensFitTheMemoryLimit`.

**Cost.** On a node of 1 GiB, a full shard of 64 million rows stays in two or three blocks, or twice as many with 8 cores. An erasure rewrites a page in each. From a Go memory limit of 2.25 GiB on, or 4.5 GiB with 8 cores, nothing changes for shards.
