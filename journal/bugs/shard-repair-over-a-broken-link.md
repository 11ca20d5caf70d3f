# A shard kept one copy while its new node could not reach the holder

**Found by** an independent tester (a model).

**Symptom.** One link between two of four storage nodes was cut, and a third node failed. 80 s after the repair delay, 1 to 10 of about 25 shards still had one copy in 4 of 5 runs, although the fourth node reached every holder. A cut between two zones did the same without a failed node, to a shard whose second holder had missed a round. Reads through the other side then failed until the cut ended.

**Cause.** Only the placement of partitions used the [broken links](../decisions/stalled-links.md). A joining node counted as a future copy of its shard for as long as it sent heartbeats.

**Fix.** A joining node whose links to all intact holders are broken does not count, so the shard gets another that has such a link. The first stays listed, and the existing rule releases whichever is left over. Removing it at once lost: a former holder has the second copy of the earlier rounds, and would delete it.

**Test.** `TestCopyOverABrokenLinkMovesToAnotherNode`.

**Cost.** A shard may be copied twice if the link returns meanwhile.
