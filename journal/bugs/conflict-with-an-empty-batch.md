# A conflict with a batch without stored records got 503 while a node was down

**Found by** an independent tester (a model), on real processes, before the change was released.

**How it showed.** One of three nodes is down. Every record of a batch is erased or rejected. Another payload with its ingest ID then gets 503 instead of 409, until the partition stores a record or the node returns.

**Cause.** [A 409 waits](../decisions/surviving-copies.md#the-loser-of-a-409) until three logs or storage have the first idempotency record. Storage takes those only with a range, and a batch without content starts none. Neither does the import of a moved slot.

**Fix.** The waiting leader logs a batch with an empty list of link rows, which starts a range in every release. Responding at once would have let a recovery store the refused payload.

**Test.** `conflict-with-an-erased-batch` failed before. On real processes the 409 now takes 2 s.

**Cost.** At most one empty segment for each cut interval, while such a conflict waits in an idle partition.
