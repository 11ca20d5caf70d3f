# Large erasure files beside other load got a node killed

**Found by** the developer, with three nodes in memory cgroups of 1 GiB. For 100 s they had ingest beyond their capacity, batches of 240,000 spans, exports, pages of 10,000 records, an erasure a second and a restart. One node also got counts and PromQL with the largest regular expressions, and dry runs of files with 249,000 rows of 4 subjects, from six clients.

**Symptom.** The kernel killed that node after about 45 s.

**Cause.** It parsed four files at once, whatever their size. In a later heap profile one such file held 106 MB besides its content.

**Fix.** The files that are being parsed share a sixth of the Go memory limit, by their bytes and lines. A larger one is parsed alone, and one of about 10,000 short rows waits for none.

**Result.** The same run passed twice, with peaks of 870 and 948 MiB of anonymous memory on that node and at most 736 MiB on the others. The margin is small, and the budgets are still separate, so this is no proof. A live heap of 742 MB had 147 in the chunks of segment builds, 130 in erasure files, 76 in peer messages and 67 in ingest requests.

**Cost.** On a small node, large files wait for each other.

**Test.** `TestSmallNodeParsesOneLargeFileAtATime`.
