# Each row had a copy of the distinctive values of its resource

**Found by** the independent checks of clients and of edge cases.

**Symptom.** 8,192 spans under a class path of 300 versioned JAR names got a permanent 413, so a Collector discarded them. With a shorter class path they passed, and 30 such batches took a node to 1.5 GiB.

**Cause.** A JAR name with a version is a distinctive value. The matcher copied the digest of each into the subjects of every row, 16 bytes each, and counted every copy against the limit of 4,194,304. The segment builder then threw the copies away.

**Fix.** `FillLoggedNamings` looks the inherited tokens of a resource or scope up once, and keeps only the one with the earliest erasure. That is all that the filter needs. Named subjects of a resource are still copied, because links need them. A batch is first matched under a limit that follows its size, 16,384 plus one for each 8 bytes. Beyond that it needs the node's one slot for a large batch, in the leader and in a build from the log.

**Rejected.**

- No limit on inherited tokens. A page lists the tokens of a resource above 4 KiB, so 1 GiB of inherited bytes could put 120 million entries into the index of one segment. They have their own limit of 8,388,608, which is 1,024 tokens with 8,192 spans. A class path of 550 JARs exceeded it, until [dictionaries held such resources](large-resource-stored-per-row.md).
- A shared list of tokens in `record.Row`. Every reader of `Subjects` would have had to learn of it, and one that did not would miss an erasure.

**A regression.** That limit was first 33,554,432. The independent check of this change sent a batch just below it, which was acknowledged and then took each replica past 1 GiB at every build. With the lower limit, and large indexes built one at a time, the peak at the limit is 392 MiB.

**Tests.** `TestDistinctiveValuesOfAResourceCountOnceAndStillErase`, which got the 413 before. `TestBatchThatListsTooManyInheritedTokensIsRefused` covers the limit; it was not run against the old one.

**Cost.** A batch that an erasure entry overtakes is matched again, where only its lookups were repeated. No format changes.
