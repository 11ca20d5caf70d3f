# Losses that no recovery can repair

Each case has two histories that leave the same bytes on the surviving disks and need different results. [Two destroyed disks](losses-beyond-two-disks.md) has those for batches, pages and links, [a partly lost batch](../bugs/retry-of-a-partly-lost-batch.md) that for the records which a retry leaves out, and [surviving copies](surviving-copies.md) that for the loser of a 409.

| Case | First history | Second history | Why no rule serves both |
|---|---|---|---|
| Every copy of an idempotency record is destroyed: all three tables, and storage has no outcome | The stored rows came with the ID A | Equal rows came with the ID B | Segments hold no ID. A request with A is a replay in the first and new in the second. A fourth copy in each spill would only move the limit. |
| A snapshot is restored while every witness is down | The disk acknowledged a batch after the snapshot | It was merely off | The running nodes are equal. Refusing to continue in the first means refusing after every power loss with one node missing. The batch returns with its other holder. |
| The same, for an entry whose commit its holder had not stored | It was acknowledged at its offset | It got a 503, and another batch was acknowledged at that offset | Keeping the position would give two batches one position in the second, which needs no restore at all. So it gets a new one. Storing each commit before the 200 would decide it, at a second fsync for every batch. |
| Two separately merged copies are damaged in pages with erased records, and one in the summary of its page | A row of that page is missing from the other copy because it was erased | It is missing because it was in both damaged pages | The summary was [the only list of those rows](../bugs/separately-merged-copies.md), and the counts are equal. Continuing without an operator would hide the loss of the second. `recover` loses nothing in the first. |
