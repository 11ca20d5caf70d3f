# A log left other people's records out of a batch that it returned

**Found by** an independent tester (a model), in the simulation: `lost-commit-and-runs` failed in 1 of 8 runs, and `lost-commit-with-failed-source` in 2 of 24. A log had kept a batch, and a record of it stayed absent.

In both scenarios a round is salvaged, so the range of the lost storage is *partly* lost. The log does not resend such a batch whole, but returns its missing rows. The saved histories of three runs show:

| Absent | Returned | Explanation |
|---|---|---|
| Five records of five riders, in a trace with an erased sixth | Records of another trace | This bug |
| One record of a rider, in a trace with the link tombstone of another | Records of two other traces | This bug, or a lost link shard: the history cannot tell |
| Both unnamed records of a trace without a link | Every record without a trace | A retry came first, by about 100 ms |

**Cause.** `omitErasedByOwner` asked whether an erasure may have removed each row. Rows decoded from a log entry have no `Subjects`, so each counted as naming nobody, and thus as linked. The other callers filter their rows first, which sets that field.

**Fix.** It sets them. That costs one more scan of each returned batch.

**Test.** `lost-shards-of-an-erased-trace` counted 0 of 1 records without the fix.

**The check was too strict in two cases,** which [the manual](../../docs/operations/recovery.md#surviving-copies) states for partly lost batches. Both concern only records with a trace that no storage node has.

1. The omissions for old batches, shared traces and lost link shards were allowed after the loss of a shard, but not in a salvaged range, which takes the same path.
2. A retry ends the returned parts, and leaves out every record with a trace if the batch had drops. The check allows that only for a retry within 5 s of the repair, and only if no such record is read. The first two runs above still fail it, unless their link shard was lost.

**What was left.** The second case lost records that a disk had. It was [fixed later](retry-ends-the-return-of-a-log.md) with the first of these options, and its exemption removed.

| Option | Note |
|---|---|
| The retry stores its rows as a returned part, and does not end them | Removes the cause. It changes how retries and holders exclude each other, also across a second loss. |
| Declare only the salvaged offsets partly lost | Helps the batches after that round, and not after the loss of a shard. |
| Omit after drops only once a link tombstone has expired | Would pass the scenarios, but not help a cluster that has erased for 12 hours. |

**A hang of the scenario.** 3 of 61 runs of `lost-commit-and-runs` never found a round with a redundant holder. Link shards keep their holders across windows, which can rule that out for good. Longer traffic (785ee12b) was the wrong guess. The scenario now adds a storage node at every sixth attempt.

One of the next 64 runs counted 11 of 12 records. `recover` reported the run of a row shard as damaged in every copy, on the node whose runs the scenario had deleted. That the selection had read another window is inferred. The scenario now checks on the disks that the other nodes have all 12 before it destroys any.
